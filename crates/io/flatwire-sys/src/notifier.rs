//! A wake-up that one thread raises and another awaits through a file descriptor.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};

use nix::sys::eventfd::{EfdFlags, EventFd};

/// A non-blocking `eventfd`. It is readable from [`Self::notify`] until [`Self::clear`].
#[derive(Debug)]
pub struct Notifier(EventFd);

impl Notifier {
    /// Creates a notifier that is not readable.
    pub fn new() -> io::Result<Self> {
        Ok(Self(EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?))
    }

    /// Makes the file descriptor readable.
    pub fn notify(&self) {
        // The only error is a full counter, which is readable already.
        let _ = self.0.write(1);
    }

    /// Consumes all notifications.
    pub fn clear(&self) {
        // The only error is an empty counter.
        let _ = self.0.read();
    }
}

impl AsFd for Notifier {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl AsRawFd for Notifier {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}
