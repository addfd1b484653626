//! `flatwire link measure`, through a UDP forwarder that delays one direction.

use std::collections::VecDeque;
use std::net::{SocketAddr, UdpSocket};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;

const DELAY: Duration = Duration::from_millis(20);

/// Passes what arrives at `input` on to `destination` after `delay`, until the test ends.
fn start_forwarder(input: UdpSocket, destination: SocketAddr, delay: Duration) {
    input.set_read_timeout(Some(Duration::from_millis(1))).unwrap();
    std::thread::spawn(move || {
        let (mut buffer, mut queue) = ([0; 2_048], VecDeque::new());
        loop {
            if let Ok(length) = input.recv(&mut buffer) {
                queue.push_back((Instant::now() + delay, buffer[..length].to_vec()));
            }
            while let Some((_, packet)) = queue.pop_front_if(|(due, _)| *due <= Instant::now()) {
                input.send_to(&packet, destination).unwrap();
            }
        }
    });
}

#[test]
fn both_ends_print_the_same_latencies_and_those_cover_an_asymmetric_link() {
    let ip = format!("127.239.{}.{}", rand::random::<u8>(), rand::random_range(1..255));
    let ends: [SocketAddr; 2] = [4_790, 4_791].map(|port| format!("{ip}:{port}").parse().unwrap());
    let children = [(0, DELAY), (1, Duration::ZERO)].map(|(side, delay)| {
        let forwarder = UdpSocket::bind((&*ip, 0)).unwrap();
        let peer = forwarder.local_addr().unwrap();
        start_forwarder(forwarder, ends[1 - side], delay);
        Command::new(env!("CARGO_BIN_EXE_flatwire"))
            .args(["link", "measure", "--duration-s=2", "--json"])
            .args([format!("--local={}", ends[side]), format!("--peer={peer}")])
            .stdout(Stdio::piped())
            .spawn()
            .unwrap()
    });
    let [first, second]: [Value; 2] = children.map(|child| {
        let output = child.wait_with_output().unwrap();
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    });
    assert_eq!(first, second);
    let [least_ms, floor_ms, limit_ms] = ["min_latency_ms", "floor_latency_ms", "latency_ms"]
        .map(|column| first[column].as_f64().unwrap());
    assert!(least_ms == 0.0 && floor_ms >= 19.9 && limit_ms >= floor_ms, "{first}");
}
