//! Notifications in the format of RFC 5424, over TCP with a newline after each, or over UDP.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use flatwire_sys::tcp::get_tcp_state;
use futures_util::FutureExt;
use futures_util::future::select_ok;
use socket2::{SockRef, TcpKeepalive};
use syslog::{Facility, Formatter5424, LogFormat};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpStream, lookup_host};
use tokio::time::{sleep, timeout};

use super::config::{SyslogReceiver, Transport};
use super::datagrams::DatagramSender;
use super::{Action, Alarm, Notification, Queue, Severity, wait_for_retry};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// The attempt at each further address of a name starts this much later, as in RFC 8305.
const ADDRESS_DELAY: Duration = Duration::from_millis(250);
/// A connection whose receiver acknowledges nothing for this long is replaced.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(10);
const ACKNOWLEDGEMENT_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// Keeps an idle connection in the table of a firewall.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
/// Most lines that wait for their acknowledgement.
const MAX_BATCH_LINE_COUNT: usize = 64;

pub(super) async fn send_notifications(receiver: SyslogReceiver, queue: Queue) -> Infallible {
    let formatter = Formatter5424 {
        facility: Facility::LOG_DAEMON,
        process: "flatwire-console".into(),
        ..Formatter5424::default()
    };
    match receiver.transport {
        Transport::Tcp => send_over_tcp(&receiver.address.0, &formatter, queue).await,
        Transport::Udp => send_over_udp(&receiver.address.0, &formatter, queue).await,
    }
}

/// The quoting keeps a name from ending the line or from forging a field.
fn format_line(formatter: &Formatter5424, (action, alarm): Notification) -> Vec<u8> {
    let Alarm { id, time, severity, kind, source, subject, detail } = alarm;
    let level = match (action, severity) {
        (Action::Cleared, _) => syslog::Severity::LOG_NOTICE,
        (_, Severity::Critical) => syslog::Severity::LOG_CRIT,
        (_, Severity::Warning) => syslog::Severity::LOG_WARNING,
    };
    let text = format!(
        "{action} kind={kind:?} source={source:?} subject={subject:?} id={id} time={time:.3} detail={detail:?}"
    );
    let mut line = Vec::new();
    formatter
        .format(&mut line, level, (action as u32, Default::default(), text))
        .expect("a vector takes any write");
    line
}

async fn send_over_udp(address: &str, formatter: &Formatter5424, mut queue: Queue) -> Infallible {
    let mut sender = DatagramSender::new(address);
    loop {
        let line = format_line(formatter, queue.take_next().await);
        for attempt_index in 0.. {
            match sender.send_datagram(&line).await {
                Ok(()) => break,
                Err(error) => wait_for_retry(attempt_index, address, error).await,
            }
        }
    }
}

async fn send_over_tcp(address: &str, formatter: &Formatter5424, mut queue: Queue) -> Infallible {
    let mut connection = None;
    loop {
        let first = queue.take_next().await;
        let further = std::iter::from_fn(|| queue.take_next().now_or_never());
        let notifications = [first].into_iter().chain(further).take(MAX_BATCH_LINE_COUNT);
        let mut lines = VecDeque::from_iter(
            notifications
                .map(|notification| [format_line(formatter, notification), vec![b'\n']].concat()),
        );
        for attempt_index in 0.. {
            let send_lines = async {
                let mut stream = match connection.take().filter(is_open) {
                    Some(stream) => stream,
                    None => {
                        timeout(CONNECT_TIMEOUT, async {
                            connect_first(lookup_host(address).await?).await
                        })
                        .await??
                    }
                };
                write_lines(&mut stream, &mut lines).await.map(|()| stream)
            };
            match send_lines.await {
                Ok(stream) => {
                    connection = Some(stream);
                    break;
                }
                Err(error) => wait_for_retry(attempt_index, address, error).await,
            }
        }
    }
}

fn is_open(stream: &TcpStream) -> bool {
    stream.try_read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

/// Returns the first connection that one of `addresses` accepts.
async fn connect_first(addresses: impl Iterator<Item = SocketAddr>) -> io::Result<TcpStream> {
    let attempts = Vec::from_iter((0..).zip(addresses).map(|(index, address)| {
        sleep(ADDRESS_DELAY * index).then(move |()| TcpStream::connect(address)).boxed()
    }));
    if attempts.is_empty() {
        return Err(ErrorKind::AddrNotAvailable.into());
    }
    let (stream, _) = select_ok(attempts).await?;
    let socket = SockRef::from(&stream);
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL))?;
    socket.set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT))?;
    Ok(stream)
}

/// Writes `lines`, and removes those that the receiver's host acknowledges: all, unless the connection fails.
async fn write_lines(stream: &mut TcpStream, lines: &mut VecDeque<Vec<u8>>) -> io::Result<()> {
    let bytes = lines.make_contiguous().concat();
    let mut unwritten = &bytes[..];
    let count_unacknowledged_bytes = |stream: &TcpStream| {
        get_tcp_state(&SockRef::from(stream)).map(|state| state.unacknowledged_bytes as usize)
    };
    let result = async {
        stream.write_all_buf(&mut unwritten).await?;
        while count_unacknowledged_bytes(stream)? > 0 {
            stream.take_error()?.map_or(Ok(()), Err)?;
            sleep(ACKNOWLEDGEMENT_CHECK_INTERVAL).await;
        }
        Ok(())
    }
    .await;
    let pending_bytes = unwritten.len() + count_unacknowledged_bytes(stream)?;
    let mut acknowledged_bytes = bytes.len().saturating_sub(pending_bytes);
    while let Some(line) = lines.pop_front_if(|line| line.len() <= acknowledged_bytes) {
        acknowledged_bytes -= line.len();
    }
    result
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn second_address_is_tried_while_the_first_does_not_answer() {
        // A listener with a full backlog drops each further SYN.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let silent = socket.listen(0).unwrap();
        let _queued = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
        let open = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [&silent, &open].map(|listener| listener.local_addr().unwrap());
        let stream = connect_first(addresses.into_iter()).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap(), addresses[1]);
    }

    #[tokio::test]
    async fn line_is_kept_until_the_receiver_acknowledges_it() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut stream = connect_first([listener.local_addr().unwrap()].into_iter()).await.unwrap();
        let (mut receiver, _) = listener.accept().await.unwrap();
        let mut lines = VecDeque::from([b"first\n".to_vec()]);
        write_lines(&mut stream, &mut lines).await.unwrap();
        assert!(lines.is_empty());
        receiver.read_exact(&mut [0; 6]).await.unwrap();
        // Like a host that has rebooted, a closed socket answers the next line with a reset.
        drop(receiver);
        assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
        lines.push_back(b"second\n".to_vec());
        assert!(write_lines(&mut stream, &mut lines).await.is_err());
        assert_eq!(lines, [b"second\n"]);
    }
}
