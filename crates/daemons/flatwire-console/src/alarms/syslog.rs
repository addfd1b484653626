//! Notifications in the format of RFC 5424, over TCP with a newline after each, or over UDP.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Duration;

use syslog::{Facility, Formatter5424, LogFormat};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpStream, UdpSocket, lookup_host};
use tokio::time::{sleep, timeout};

use super::config::{SyslogReceiver, Transport};
use super::{Action, Alarm, DATAGRAM_INTERVAL, Notification, Queue, Severity, wait_for_retry};

const SEND_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) async fn send_notifications(receiver: SyslogReceiver, mut queue: Queue) -> Infallible {
    let formatter = Formatter5424 {
        facility: Facility::LOG_DAEMON,
        process: "flatwire-console".into(),
        ..Formatter5424::default()
    };
    let (address, mut connection) = (&receiver.address.0, None);
    loop {
        let line = format_line(&formatter, queue.take_next().await);
        for attempt_index in 0.. {
            let send_line = async {
                match receiver.transport {
                    Transport::Tcp => send_over_tcp(address, &mut connection, &line).await,
                    Transport::Udp => send_over_udp(address, &line).await,
                }
            };
            match timeout(SEND_TIMEOUT, send_line)
                .await
                .unwrap_or_else(|elapsed| Err(elapsed.into()))
            {
                Ok(()) => break,
                Err(error) => wait_for_retry(attempt_index, address, error).await,
            }
        }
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

async fn send_over_tcp(
    address: &str,
    connection: &mut Option<TcpStream>,
    line: &[u8],
) -> io::Result<()> {
    // The first write to a receiver that has closed the connection would succeed, and be lost.
    let is_open = |stream: &TcpStream| {
        stream.try_read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    };
    let mut stream = match connection.take().filter(is_open) {
        Some(stream) => stream,
        None => TcpStream::connect(address).await?,
    };
    stream.write_all(&[line, b"\n"].concat()).await?;
    *connection = Some(stream);
    Ok(())
}

async fn send_over_udp(address: &str, line: &[u8]) -> io::Result<()> {
    let destination = lookup_host(address).await?.next().ok_or(ErrorKind::AddrNotAvailable)?;
    let source: IpAddr = if destination.is_ipv4() {
        Ipv4Addr::UNSPECIFIED.into()
    } else {
        Ipv6Addr::UNSPECIFIED.into()
    };
    UdpSocket::bind((source, 0)).await?.send_to(line, destination).await?;
    sleep(DATAGRAM_INTERVAL).await;
    Ok(())
}
