//! Two adapters joined in memory, between real loopback connections.

use std::io::ErrorKind;

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;

/// The payload of the segments that the link loses.
const LOST_PAYLOAD: &[u8] = b"lost";

struct MemorySink(mpsc::Sender<Bytes>);

impl MessageSink for MemorySink {
    async fn wait_for_capacity(&self) {}

    fn send_message(&self, payload: Bytes) -> Result<(), Rejection> {
        if !payload[segment::HEADER_BYTES..].starts_with(LOST_PAYLOAD) {
            self.0.try_send(payload).unwrap();
        }
        Ok(())
    }

    fn report_reset(&self, cause: anyhow::Error) {
        println!("reset: {cause:#}");
    }
}

/// Returns the address for clients and the server's listener.
async fn start_adapters() -> (SocketAddr, TcpListener) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let [(forward, forward_queue), (reverse, reverse_queue)] =
        [(); 2].map(|()| mpsc::channel(MAX_STREAM_COUNT * STREAM_QUEUE_CAPACITY));
    for (role, sink, mut queue) in [
        (Role::Listen(listener), forward, reverse_queue),
        (Role::Connect(server.local_addr().unwrap()), reverse, forward_queue),
    ] {
        let (handle_message, accept_streams) =
            TcpAdapter::new(role, MemorySink(sink), 256).start_service();
        tokio::spawn(accept_streams);
        tokio::spawn(async move {
            while let Some(message) = queue.recv().await {
                handle_message(message);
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
    let adapters = start_adapters().await;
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
