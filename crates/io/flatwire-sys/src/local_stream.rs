//! A Unix stream whose reads do not wake the peer.
//!
//! Linux reports a Unix socket as writable again after each read of its peer. Tokio registers
//! every socket for writability, so each message wakes its sender once more, at the reader's expense.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use socket2::Socket;
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::UnixStream;

/// Waits for writability only while a write is blocked.
#[derive(Debug)]
pub struct LocalStream {
    socket: AsyncFd<Socket>,
    /// A duplicate of the socket, since a descriptor has one registration.
    blocked_writer: Option<AsyncFd<Socket>>,
}

fn register_socket(socket: Socket, interest: Interest) -> io::Result<AsyncFd<Socket>> {
    // SAFETY: a `Socket` owns its descriptor, which stays open and unchanged until it is dropped.
    Ok(unsafe { AsyncFd::register_with_interest(socket, interest) }?)
}

impl LocalStream {
    /// Takes over a connected `stream`. Must be called inside a tokio runtime.
    pub fn new(stream: UnixStream) -> io::Result<Self> {
        let socket = register_socket(stream.into_std()?.into(), Interest::READABLE)?;
        Ok(Self { socket, blocked_writer: None })
    }

    /// Limits the bytes that the peer has not read, with `SO_SNDBUF`.
    pub fn set_send_buffer_bytes(&self, byte_count: usize) -> io::Result<()> {
        self.socket.get_ref().set_send_buffer_size(byte_count)
    }
}

impl AsyncRead for LocalStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            let mut guard = ready!(self.socket.poll_read_ready(context))?;
            // SAFETY: `recv` writes only initialized bytes.
            let unfilled = unsafe { buffer.unfilled_mut() };
            let Ok(result) = guard.try_io(|socket| socket.get_ref().recv(unfilled)) else {
                continue;
            };
            let byte_count = result?;
            // A short read has emptied the socket, and later data raises a new event.
            if (1..unfilled.len()).contains(&byte_count) {
                guard.clear_ready();
            }
            // SAFETY: `recv` has initialized that many bytes.
            unsafe { buffer.assume_init(byte_count) };
            buffer.advance(byte_count);
            return Poll::Ready(Ok(()));
        }
    }
}

impl AsyncWrite for LocalStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { socket, blocked_writer } = self.get_mut();
        loop {
            if let Some(writer) = blocked_writer {
                ready!(writer.poll_write_ready(context))?.clear_ready();
            }
            match socket.get_ref().send_vectored_with_flags(buffers, libc::MSG_NOSIGNAL) {
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => {
                    return Poll::Ready(Err(error));
                }
                Err(_) if blocked_writer.is_some() => {}
                Err(_) => {
                    let duplicate = socket.get_ref().try_clone()?;
                    *blocked_writer = Some(register_socket(duplicate, Interest::WRITABLE)?);
                }
                Ok(byte_count) => {
                    *blocked_writer = None;
                    return Poll::Ready(Ok(byte_count));
                }
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.socket.get_ref().shutdown(std::net::Shutdown::Write))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    fn create_pair() -> [LocalStream; 2] {
        <[_; 2]>::from(UnixStream::pair().unwrap()).map(|stream| LocalStream::new(stream).unwrap())
    }

    #[tokio::test]
    async fn blocked_writes_resume_and_the_reader_gets_every_byte_and_the_end() {
        let [mut writer, mut reader] = create_pair();
        let expected = Vec::from_iter((0..4_000_000_u32).map(|index| (index % 251) as u8));
        let mut received = Vec::new();
        let write_bytes = async {
            writer.write_all(&expected).await?;
            writer.shutdown().await
        };
        tokio::try_join!(write_bytes, reader.read_to_end(&mut received)).unwrap();
        assert!(received == expected && writer.blocked_writer.is_none());
    }

    #[tokio::test]
    async fn blocked_write_fails_when_the_peer_closes() {
        let [mut writer, reader] = create_pair();
        let bytes = vec![0; 4_000_000];
        let mut write = std::pin::pin!(writer.write_all(&bytes));
        assert!(write.as_mut().now_or_never().is_none());
        drop(reader);
        assert!(write.await.is_err());
    }
}
