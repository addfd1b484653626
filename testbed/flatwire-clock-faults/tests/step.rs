//! One test, since a step affects the whole process.

use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant, SystemTime};

use flatwire_clock_faults::step_wall_clock;
use flatwire_sys::udp::{CellSocket, ReceiveBatch};

const DAY_NS: i64 = 86_400_000_000_000;

#[test]
fn step_moves_the_wall_clock_and_new_packet_timestamps_only() {
    let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
    let local = SocketAddr::from(([127, 0, 0, 1], 0));
    let receiver = CellSocket::bind(local, sender.local_addr().unwrap()).unwrap();
    let mut batch = ReceiveBatch::default();
    let read_wall_time_ns = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos() as i64;
    let (start, start_ns) = (Instant::now(), read_wall_time_ns());
    let count_days = |time_ns: i64| ((time_ns - start_ns) as f64 / DAY_NS as f64).round() as i64;
    for (step_days, expected_days) in [(2, 2), (-5, -3)] {
        step_wall_clock(step_days * DAY_NS);
        assert_eq!(count_days(read_wall_time_ns()), expected_days);
        sender.send_to(&[0], receiver.local_address().unwrap()).unwrap();
        let timestamp_ns = loop {
            assert!(start.elapsed() < Duration::from_secs(60), "no datagram, or Instant stepped");
            if let Some(datagram) = receiver.receive_datagrams(&mut batch).next() {
                break datagram.wall_time_ns.unwrap();
            }
        };
        assert_eq!(count_days(timestamp_ns as i64), expected_days);
    }
}
