//! Two adapters joined in memory, between real loopback connections.

#![expect(clippy::print_stdout, reason = "a failed test shows the alarms")]

use std::io::ErrorKind;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::watch;

use super::*;

/// The payload of the segments that the link loses.
const LOST_PAYLOAD: &[u8] = b"lost";

/// Longer than any stall of the host.
const LIFETIME: Duration = Duration::from_secs(600);

#[derive(Default)]
struct SinkState {
    lacks_tokens: bool,
    /// The messages after which `lacks_tokens` is set.
    remaining_token_count: Option<u16>,
    /// How often a stream has begun to wait while `lacks_tokens` was set.
    wait_count: usize,
    has_stalled: bool,
    /// Whether both sinks have the class `other` instead of `control`.
    is_class_other: bool,
    reset_causes: Vec<String>,
    /// The payloads of both directions that have reached their gateway and are not confirmed.
    unconfirmed_count: usize,
    /// The `is_held` of each data segment that was sent.
    held_checks: Vec<std::sync::Mutex<Box<dyn Fn() -> bool + Send>>>,
}

struct MemorySink(mpsc::Sender<Bytes>, watch::Sender<SinkState>);

impl MessageSink for MemorySink {
    async fn wait_for_capacity(&self) {
        self.1.send_modify(|state| state.wait_count += usize::from(state.lacks_tokens));
        wait_for_state(&self.1, |state| !state.lacks_tokens).await;
    }

    fn send_message(
        &self,
        payload: Bytes,
        is_held: impl Fn() -> bool + Send + 'static,
    ) -> Result<(), Rejection> {
        self.1.send_modify(|state| {
            if payload.len() > segment::HEADER_BYTES {
                state.held_checks.push(std::sync::Mutex::new(Box::new(is_held)));
            }
            state.lacks_tokens |= state.remaining_token_count == Some(1);
            state.remaining_token_count =
                state.remaining_token_count.and_then(|count| count.checked_sub(1));
        });
        if !payload[segment::HEADER_BYTES..].starts_with(LOST_PAYLOAD) {
            self.0.try_send(payload).unwrap();
        }
        Ok(())
    }

    fn get_max_message_bytes(&self) -> usize {
        256
    }

    fn has_stalled(&self, _data_age: Duration) -> bool {
        self.1.borrow().has_stalled
    }

    fn is_urgent(&self) -> bool {
        true
    }

    fn get_class(&self) -> FlowClass {
        if self.1.borrow().is_class_other { FlowClass::Other } else { FlowClass::Control }
    }

    fn get_deadline(&self) -> Duration {
        LIFETIME
    }

    fn report_device_error(&self, device: SocketAddr, detail: impl Display) {
        println!("{device}: {detail}");
    }

    fn report_reset(&self, cause: anyhow::Error) {
        println!("reset: {cause:#}");
        self.1.send_modify(|state| state.reset_causes.push(format!("{cause:#}")));
    }
}

async fn wait_for_state(state: &watch::Sender<SinkState>, is_match: impl Fn(&SinkState) -> bool) {
    timeout(LIFETIME, state.subscribe().wait_for(is_match)).await.unwrap().unwrap();
}

fn count_held_messages(state: &SinkState) -> usize {
    state.held_checks.iter().filter(|is_held| is_held.lock().unwrap()()).count()
}

async fn count_confirmation(
    state: watch::Sender<SinkState>,
    acknowledgement: oneshot::Receiver<()>,
) {
    let is_confirmed = acknowledgement.await.is_ok();
    state.send_modify(|state| state.unconfirmed_count -= usize::from(is_confirmed));
}

/// Returns the address for clients and the server's listener.
async fn start_adapters() -> (SocketAddr, TcpListener) {
    start_adapters_with_state(&watch::Sender::default()).await
}

/// `listener_state` is that of the listening adapter's sink.
async fn start_adapters_with_state(
    listener_state: &watch::Sender<SinkState>,
) -> (SocketAddr, TcpListener) {
    let listener = open_listener("127.0.0.1:0".parse().unwrap()).await.unwrap();
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let [(forward, forward_queue), (reverse, reverse_queue)] =
        [(); 2].map(|()| mpsc::channel(MAX_STREAM_COUNT * STREAM_QUEUE_CAPACITY));
    let forward = MemorySink(forward, listener_state.clone());
    let is_class_other = listener_state.borrow().is_class_other;
    let reverse = MemorySink(
        reverse,
        watch::Sender::new(SinkState { is_class_other, ..SinkState::default() }),
    );
    for (role, sink, mut queue) in [
        (Role::Listen(listener), forward, reverse_queue),
        (Role::Connect(server.local_addr().unwrap()), reverse, forward_queue),
    ] {
        let (handle_message, accept_streams) =
            TcpAdapter::new(role, sink, LanStatus::create_working()).start_service();
        tokio::spawn(accept_streams);
        let state = listener_state.clone();
        tokio::spawn(async move {
            while let Some(message) = queue.recv().await {
                if let Injection::Pending { acknowledgement, .. } =
                    handle_message(message, Instant::now() + LIFETIME)
                {
                    state.send_modify(|state| state.unconfirmed_count += 1);
                    tokio::spawn(count_confirmation(state.clone(), acknowledgement));
                }
            }
        });
    }
    (address, server)
}

async fn connect_pair((address, server): &(SocketAddr, TcpListener)) -> (TcpStream, TcpStream) {
    (TcpStream::connect(address).await.unwrap(), server.accept().await.unwrap().0)
}

/// Writes `data`, ends the direction and checks that exactly `data` arrives.
async fn transfer_data(source: &mut TcpStream, sink: &mut TcpStream, data: &[u8]) {
    let mut received = Vec::new();
    let write = async { source.write_all(data).await.and(source.shutdown().await) };
    tokio::try_join!(write, sink.read_to_end(&mut received)).unwrap();
    assert!(received == data);
}

#[tokio::test]
async fn data_survives_sequence_wraparound_and_half_close() {
    let (mut client, mut server) = connect_pair(&start_adapters().await).await;
    let data: Vec<u8> = (0..4_200_000u32).flat_map(u32::to_le_bytes).collect();
    transfer_data(&mut client, &mut server, b"request").await;
    transfer_data(&mut server, &mut client, &data).await;
}

#[tokio::test]
async fn stalled_reader_blocks_its_writer_and_no_other_stream() {
    tokio::join!(check_stalled_reader(false), check_stalled_reader(true));
}

async fn check_stalled_reader(is_class_other: bool) {
    let state = watch::Sender::new(SinkState { is_class_other, ..SinkState::default() });
    let adapters = start_adapters_with_state(&state).await;
    let (mut blocked_client, _stalled_server) = connect_pair(&adapters).await;
    let mut written_bytes = 0;
    while let Ok(result) =
        timeout(Duration::from_millis(300), blocked_client.write(&[0; 65_536])).await
    {
        written_bytes += result.unwrap();
        assert!(written_bytes < 200 << 20, "only the kernel's buffers may fill");
    }
    let (mut client, mut server) = connect_pair(&adapters).await;
    transfer_data(&mut client, &mut server, b"unaffected").await;
    if is_class_other {
        // Backpressure must not make the sending gateway report failed messages.
        wait_for_state(&state, |state| count_held_messages(state) >= state.unconfirmed_count).await;
    }
}

#[tokio::test]
async fn lost_message_resets_both_devices_with_or_without_a_successor() {
    for length in [LOST_PAYLOAD.len(), 1_000] {
        let (mut client, mut server) = connect_pair(&start_adapters().await).await;
        let mut data = LOST_PAYLOAD.to_vec();
        data.resize(length, 0);
        client.write_all(&data).await.unwrap();
        assert_eq!(server.read_u8().await.unwrap_err().kind(), ErrorKind::ConnectionReset);
        assert_eq!(client.read_u8().await.unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
}

#[tokio::test]
async fn reset_by_one_device_reaches_the_other() {
    let (mut client, server) = connect_pair(&start_adapters().await).await;
    drop(configure_socket(server));
    assert_eq!(client.read_u8().await.unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[tokio::test]
async fn reset_follows_the_bytes_that_preceded_it() {
    let (mut client, mut server) = connect_pair(&start_adapters().await).await;
    let data = [7; 5_000];
    client.write_all(&data).await.unwrap();
    drop(configure_socket(client));
    let mut received = Vec::new();
    let error = server.read_to_end(&mut received).await.unwrap_err();
    assert_eq!((received.len(), error.kind()), (data.len(), ErrorKind::ConnectionReset));
}

#[tokio::test]
async fn slow_reader_gets_the_whole_stream_of_a_writer_whose_socket_is_gone() {
    let adapters = start_adapters().await;
    SockRef::from(&adapters.1).set_recv_buffer_size(1).unwrap();
    let (mut client, mut server) = connect_pair(&adapters).await;
    let data = [7; 30_000];
    client.write_all(&data).await.unwrap();
    client.shutdown().await.unwrap();
    let count_pending_bytes =
        || flatwire_sys::tcp::get_tcp_state(&SockRef::from(&client)).unwrap().unacknowledged_bytes;
    while count_pending_bytes() > 0 {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    // The same RST answers a keepalive probe once the kernel has removed a closed socket.
    drop(configure_socket(client));
    tokio::time::sleep(Duration::from_millis(1_500)).await;
    let mut received = Vec::new();
    server.read_to_end(&mut received).await.unwrap();
    assert!(received == data);
}

#[tokio::test]
async fn urgent_byte_stays_in_the_stream() {
    let (mut client, mut server) = connect_pair(&start_adapters().await).await;
    SockRef::from(&client).send_out_of_band(b"ab").unwrap();
    client.write_all(b"c").await.unwrap();
    client.shutdown().await.unwrap();
    let mut received = Vec::new();
    server.read_to_end(&mut received).await.unwrap();
    assert_eq!(received, b"abc");
}

#[tokio::test]
async fn limit_counts_only_connections_in_which_no_direction_has_ended() {
    let adapters = start_adapters().await;
    let mut connections = Vec::new();
    for index in 0..2 * MAX_STREAM_COUNT {
        let mut client = TcpStream::connect(adapters.0).await.unwrap();
        let mut server = tokio::select! {
            result = adapters.1.accept() => result.unwrap().0,
            result = client.read_u8() => panic!("connection {index} ended with {result:?}"),
        };
        if index < MAX_STREAM_COUNT {
            transfer_data(&mut server, &mut client, b"reply").await;
        }
        connections.push((client, server));
    }
    let exchange = async { TcpStream::connect(adapters.0).await?.read_u8().await };
    assert_eq!(exchange.await.unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[tokio::test]
async fn limit_does_not_count_connections_whose_end_is_still_unread() {
    let (address, server) = start_adapters().await;
    // The adapters run on this thread, so they see all connections at once.
    for _ in 0..2 * MAX_STREAM_COUNT {
        std::io::Write::write_all(&mut std::net::TcpStream::connect(address).unwrap(), b"7")
            .unwrap();
    }
    for _ in 0..2 * MAX_STREAM_COUNT {
        let (mut connection, _) =
            timeout(4 * SETUP_TIMEOUT, server.accept()).await.unwrap().unwrap();
        assert_eq!(connection.read_u8().await.unwrap(), b'7');
    }
}

#[tokio::test]
async fn connect_keeps_the_bytes_that_precede_an_immediate_reset() {
    let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = server.local_addr().unwrap();
    let write_and_reset = async move {
        let (mut connection, _) = server.accept().unwrap();
        std::io::Write::write_all(&mut connection, b"7").unwrap();
        SockRef::from(&connection).set_linger(Some(Duration::ZERO)).unwrap();
    };
    let (socket, ()) = tokio::join!(connect_device(address, None), write_and_reset);
    let mut socket = socket.unwrap();
    assert_eq!(socket.read_u8().await.unwrap(), b'7');
    assert_eq!(socket.read_u8().await.unwrap_err().kind(), ErrorKind::ConnectionReset);
}

/// Opens `count` connections that each hold a command, and takes away the listener's tokens.
async fn open_waiting_connections(
    address: SocketAddr,
    state: &watch::Sender<SinkState>,
    count: usize,
) -> Vec<TcpStream> {
    state.send_modify(|state| state.lacks_tokens = true);
    let mut clients = Vec::new();
    for _ in 0..count {
        clients.push(TcpStream::connect(address).await.unwrap());
        clients.last_mut().unwrap().write_all(b"operate").await.unwrap();
    }
    clients
}

/// Signals a stall during a wait for a token, and expects it to be the cause of `count` resets,
/// apart from at most `limit_count` for the connection limit.
async fn check_stall_resets(state: &watch::Sender<SinkState>, count: usize, limit_count: usize) {
    wait_for_state(state, |state| state.wait_count > 0).await;
    state.send_modify(|state| state.has_stalled = true);
    wait_for_state(state, |state| state.reset_causes.len() >= count).await;
    let mut causes = state.borrow().reset_causes.clone();
    causes.retain(|cause| !cause.contains("during a stall"));
    assert!(causes.len() <= limit_count, "{causes:?}");
}

#[tokio::test]
async fn stall_resets_a_stream_that_was_already_waiting_for_a_token() {
    let state = watch::Sender::default();
    let (mut client, _server) = connect_pair(&start_adapters_with_state(&state).await).await;
    state.send_modify(|state| state.lacks_tokens = true);
    client.write_all(b"operate").await.unwrap();
    check_stall_resets(&state, 1, 0).await;
}

#[tokio::test]
async fn stall_resets_connections_that_wait_for_their_announcement_or_accept() {
    let (state, count) = (watch::Sender::default(), MAX_STREAM_COUNT + 4);
    let (address, _server) = start_adapters_with_state(&state).await;
    let _clients = open_waiting_connections(address, &state, count).await;
    check_stall_resets(&state, count, 1).await;
}

#[tokio::test]
async fn connections_above_the_limit_share_one_timeout() {
    let (state, excess_count) = (watch::Sender::default(), 4);
    let adapters = start_adapters_with_state(&state).await;
    let mut connections = Vec::new();
    for _ in 0..MAX_STREAM_COUNT {
        connections.push(connect_pair(&adapters).await);
    }
    connections[0].0.write_all(b"operate").await.unwrap();
    let _clients = open_waiting_connections(adapters.0, &state, excess_count).await;
    wait_for_state(&state, |state| state.wait_count > 0).await;
    // The streams fail after 8 s without their peer, and then free their permits.
    tokio::time::pause();
    wait_for_state(&state, |state| state.reset_causes.len() >= excess_count).await;
    let causes = &state.borrow().reset_causes[..excess_count];
    assert!(causes.iter().all(|cause| cause.contains("exceeds the limit")), "{causes:?}");
}

#[tokio::test]
async fn stall_resets_a_stream_whose_device_writes_ahead_of_the_flow() {
    let state = watch::Sender::default();
    let (mut client, mut server) = connect_pair(&start_adapters_with_state(&state).await).await;
    state.send_modify(|state| state.remaining_token_count = Some(1));
    let mut data = [7; 30_000];
    client.write_all(&data).await.unwrap();
    server.read_u8().await.unwrap();
    state.send_modify(|state| (state.has_stalled, state.lacks_tokens) = (true, false));
    assert!(server.read_exact(&mut data[1..]).await.is_err());
    assert!(state.borrow().reset_causes[0].contains("during a stall"));
}

#[tokio::test]
async fn stall_does_not_reset_a_backlog_behind_a_full_window() {
    let state = watch::Sender::default();
    let (mut client, mut server) = connect_pair(&start_adapters_with_state(&state).await).await;
    state.send_modify(|state| state.remaining_token_count = Some(WINDOW_SEGMENTS + 1));
    let mut data = [7; 30_000];
    client.write_all(&data).await.unwrap();
    wait_for_state(&state, |state| state.lacks_tokens).await;
    state.send_modify(|state| (state.has_stalled, state.lacks_tokens) = (true, false));
    server.read_exact(&mut data).await.unwrap();
}

#[tokio::test]
async fn data_behind_a_closed_window_is_unconfirmed_and_raises_an_alarm_only_after_a_reset() {
    let state = watch::Sender::new(SinkState { is_class_other: true, ..SinkState::default() });
    let adapters = start_adapters_with_state(&state).await;
    SockRef::from(&adapters.1).set_recv_buffer_size(1).unwrap();
    let (mut client, server) = connect_pair(&adapters).await;
    let data = [7; 10_000];
    client.write_all(&data).await.unwrap();
    let message_count = data.len().div_ceil(256 - segment::HEADER_BYTES);
    wait_for_state(&state, |state| count_held_messages(state) >= message_count).await;
    let received_bytes = get_tcp_state(&SockRef::from(&server)).unwrap().unread_bytes;
    assert!(received_bytes < data.len() as u64 / 2, "the window did not close");
    assert!(state.borrow().unconfirmed_count >= message_count / 2);
    drop(configure_socket(server));
    wait_for_state(&state, |state| !state.reset_causes.is_empty()).await;
    assert_eq!(count_held_messages(&state.borrow()), 0);
}
