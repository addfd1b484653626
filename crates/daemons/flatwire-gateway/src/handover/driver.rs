//! Connects the two state machines to the partner, the services and the client.

use std::time::{Duration, Instant};

use flatwire_client::{Client, ConnectOptions};
use tokio::time::sleep;

use super::{
    HandoverError, HandoverMessage, HandoverState, Predecessor, Protocol, Successor, Timeline,
};
use crate::arrival::drain_sockets;
use crate::dispatch::Services;
use crate::priority::{boost_priority, end_priority_boost};
use crate::redundancy::Partner;

const EXPORT_RETRY_INTERVAL: Duration = Duration::from_millis(1);

/// Exchanges the messages of `protocol` until `is_done` holds.
async fn run_protocol<P: Protocol>(
    partner: &mut Partner,
    protocol: &mut P,
    is_done: impl Fn(&P) -> bool,
) -> Result<(), HandoverError> {
    loop {
        let start = Instant::now();
        while let Some(message) = partner.read_handover_message() {
            protocol.handle_message(Instant::now(), message);
        }
        while let Some(message) = protocol.poll_message(Instant::now()) {
            if message == HandoverMessage::Offer {
                partner.send_heartbeat(true);
            }
            partner.send_handover_message(&message);
        }
        if is_done(protocol) {
            return Ok(());
        }
        protocol.check_timeout(start)?;
        partner.wait_for_datagram(protocol.get_wake_time()).await;
    }
}

/// Exchanges the messages of `protocol` until `step` completes.
async fn run_step<T>(
    partner: &mut Partner,
    protocol: &mut impl Protocol,
    step: impl Future<Output = T>,
) -> Result<T, HandoverError> {
    tokio::select! {
        biased;
        output = step => Ok(output),
        Err(error) = run_protocol(partner, protocol, |_| false) => Err(error),
    }
}

/// The predecessor's side. Succeeds if the partner has the sessions.
pub(crate) async fn hand_over_role(
    partner: &mut Partner,
    services: &mut Services,
    client: &Client,
) -> Result<(), HandoverError> {
    partner.fix_table_version(services.start_recording(client));
    let mut predecessor = Predecessor::new(Instant::now());
    let export_sessions = async {
        boost_priority();
        drain_sockets().await;
        loop {
            let export_time = Instant::now();
            if let Some(sessions) = client.export_sessions() {
                return (export_time, sessions);
            }
            sleep(EXPORT_RETRY_INTERVAL).await;
        }
    };
    let offer_role = async {
        run_protocol(partner, &mut predecessor, Predecessor::is_successor_ready).await?;
        run_step(partner, &mut predecessor, export_sessions).await
    };
    let (export_time, sessions) = tokio::select! {
        biased;
        () = services.serve(client) => return Err(HandoverError::NoSessions),
        result = offer_role => result?,
    };
    // No task has run since the export.
    let state = HandoverState { sessions, packets: services.stop_sending(export_time) };
    let plaintext = postcard::to_vec(&state).expect("the state is serializable");
    let bytes =
        partner.get_authenticator().encrypt_state(plaintext).ok_or(HandoverError::NoCommonKey)?;
    predecessor.send_state(Instant::now(), export_time, bytes);
    let result = run_protocol(partner, &mut predecessor, Predecessor::is_complete).await;
    // Closing thousands of sockets must not delay a relay on this host.
    end_priority_boost();
    result
}

/// The successor's side. Returns the client that continues the partner's sessions.
pub(crate) async fn accept_role(
    partner: &mut Partner,
    services: &mut Services,
    options: ConnectOptions,
) -> Result<Client, HandoverError> {
    let (mut successor, table_version) =
        (Successor::new(Instant::now()), partner.get_table_version());
    let prepare = async {
        let client = Client::connect(options).await.map_err(|_| HandoverError::NoSessions)?;
        services.wait_for_table(table_version).await;
        services.start_overlap().await;
        Ok(client)
    };
    let client = run_step(partner, &mut successor, prepare).await??;
    successor.start_overlap(Instant::now());
    boost_priority();
    run_protocol(partner, &mut successor, |successor| successor.get_transfer().is_some()).await?;
    let (bytes, timeline) = successor.get_transfer().expect("the protocol has ended");
    let has_later_table =
        table_version.is_some_and(|version| services.get_table_version() > version);
    let timeline = Timeline { has_later_table, ..timeline };
    let plaintext = partner.get_authenticator().decrypt_state(bytes);
    let state = plaintext.and_then(|plaintext| postcard::from_bytes_exact(&plaintext).ok());
    services.resume_sessions(&client, state.ok_or(HandoverError::NoCommonKey)?, timeline);
    Ok(client)
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;
    use crate::arrival::ArrivalClock;
    use crate::device_socket::DeviceSocket;

    /// The kernel starts to stamp packets at their arrival some time after a socket has asked for it.
    async fn wait_for_timestamps() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = socket.local_addr().unwrap();
        let socket = DeviceSocket::new(socket.into(), false).unwrap();
        loop {
            socket.send_packet(&[1], Some(address)).unwrap();
            let send_time = Instant::now();
            sleep(Duration::from_millis(2)).await;
            let info = socket.receive_packet(&mut [0], &mut ArrivalClock::default()).await;
            if info.arrival.is_some_and(|arrival| arrival.latest <= send_time) {
                return;
            }
        }
    }

    /// Both the sockets and the packets of the first one exceed what the runtime runs in one turn.
    #[tokio::test]
    async fn every_socket_is_empty_before_the_export() {
        let (read_count, mut addresses) = (Arc::new(AtomicUsize::new(0)), Vec::new());
        for _ in 0..200 {
            let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
            addresses.push(socket.local_addr().unwrap());
            let (socket, read_count) =
                (DeviceSocket::new(socket.into(), false).unwrap(), read_count.clone());
            tokio::spawn(async move {
                let mut clock = ArrivalClock::default();
                loop {
                    socket.receive_packet(&mut [0], &mut clock).await;
                    read_count.fetch_add(1, Relaxed);
                }
            });
        }
        wait_for_timestamps().await;
        addresses.extend([addresses[0]; 200]);
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        for address in &addresses {
            sender.send_to(&[1], address).unwrap();
        }
        drain_sockets().await;
        assert_eq!(read_count.load(Relaxed), addresses.len());
    }
}
