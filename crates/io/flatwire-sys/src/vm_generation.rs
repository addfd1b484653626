//! Detects that the virtual machine was restored from a snapshot of its memory.
//!
//! A hypervisor with a VMClock device changes `vm_generation_counter` before a restored machine runs its
//! first instruction. The layout is `struct vmclock_abi` of Linux's `vmclock-abi.h`, in little endian.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering, fence};

const DEFAULT_DEVICE: &str = "/dev/vmclock0";
/// The environment variable that overrides the path of the device.
pub const DEVICE_VARIABLE: &str = "FLATWIRE_VMCLOCK";
const MAGIC: &[u8] = b"VCLK";
const FLAGS_OFFSET: usize = 24;
const COUNTER_PRESENT_FLAG: u64 = 1 << 8;
const COUNTER_OFFSET: usize = 104;
const STRUCTURE_BYTES: usize = COUNTER_OFFSET + size_of::<u64>();

/// The generation counter has changed, so the memory of this process may be outdated.
#[derive(Debug, thiserror::Error)]
#[error(
    "the virtual machine was restored from a snapshot (vm_generation_counter changed from {initial_value} to {current_value}); start this process again"
)]
pub struct VmRestored {
    initial_value: u64,
    current_value: u64,
}

/// The generation in which this process started. The default value has no counter, and passes every check.
#[derive(Clone, Copy, Debug, Default)]
pub struct VmGeneration {
    counter: Option<&'static AtomicU64>,
    initial_value: u64,
}

impl VmGeneration {
    /// Opens the host's device. A host without a readable counter gets the default value.
    pub fn open_host_device() -> Self {
        let path =
            PathBuf::from(std::env::var_os(DEVICE_VARIABLE).unwrap_or(DEFAULT_DEVICE.into()));
        let result = Self::open_device(&path);
        let device = path.display();
        match &result {
            Ok(_) => tracing::info!(%device, "checking the VM generation counter"),
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Unsupported) => {
                tracing::info!(%device, %error, "the host has no VM generation counter")
            }
            Err(error) => tracing::warn!(%device, %error, "cannot read the VM generation counter"),
        }
        result.unwrap_or_default()
    }

    /// Maps the device at `path` for the life of the process. The error has the kind `Unsupported` if the
    /// hypervisor publishes no counter in it.
    pub fn open_device(path: &Path) -> io::Result<Self> {
        let (mut file, mut bytes) = (File::open(path)?, [0; STRUCTURE_BYTES]);
        file.read_exact(&mut bytes)?;
        let read_field = |offset: usize| {
            u64::from_le_bytes(
                *bytes[offset..].first_chunk().expect("the field is in the structure"),
            )
        };
        if !bytes.starts_with(MAGIC) {
            return Err(io::Error::new(ErrorKind::InvalidData, "the magic number is not VCLK"));
        } else if read_field(FLAGS_OFFSET) & COUNTER_PRESENT_FLAG == 0 {
            let message = "the flag VM_GEN_COUNTER_PRESENT is not set";
            return Err(io::Error::new(ErrorKind::Unsupported, message));
        }
        let (address, descriptor) = (std::ptr::null_mut(), file.as_raw_fd());
        // SAFETY: the kernel chooses the address, and rounds the length up to the one page that the driver requires.
        let page = unsafe {
            libc::mmap(address, STRUCTURE_BYTES, libc::PROT_READ, libc::MAP_SHARED, descriptor, 0)
        };
        if page == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: the field is aligned and never unmapped. It only gets relaxed loads, which read-only memory permits.
        let counter = unsafe { &*page.byte_add(COUNTER_OFFSET).cast::<AtomicU64>() };
        Ok(Self { counter: Some(counter), initial_value: read_field(COUNTER_OFFSET) })
    }

    /// Succeeds only if no restore has preceded the caller's earlier reads. It makes no system call.
    pub fn check_unchanged(self) -> Result<(), VmRestored> {
        let Self { counter: Some(counter), initial_value } = self else { return Ok(()) };
        fence(Ordering::Acquire);
        let current_value = u64::from_le(counter.load(Ordering::Relaxed));
        if current_value == initial_value {
            Ok(())
        } else {
            Err(VmRestored { initial_value, current_value })
        }
    }
}

/// Creates a file at `path` that stands in for the device in tests, or updates its counter in place.
#[doc(hidden)]
pub fn write_mock_device(path: &Path, counter_value: u64) -> io::Result<()> {
    let mut bytes = [0; STRUCTURE_BYTES];
    bytes[..MAGIC.len()].copy_from_slice(MAGIC);
    for (offset, value) in [(FLAGS_OFFSET, COUNTER_PRESENT_FLAG), (COUNTER_OFFSET, counter_value)] {
        bytes[offset..][..size_of::<u64>()].copy_from_slice(&value.to_le_bytes());
    }
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    io::Write::write_all(&mut file, &bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Encodes the fields of `struct vmclock_abi` in their order, without this module's offsets.
    fn encode_page(flags: u64, clock_byte: u8, counter_value: u64) -> Vec<u8> {
        let fields: [&[u8]; _] = [
            &0x4b4c_4356_u32.to_le_bytes(),
            &4_096_u32.to_le_bytes(),
            &1_u16.to_le_bytes(),
            // `counter_id`, `time_type`, `seq_count` and `disruption_marker`.
            &[clock_byte; 1 + 1 + 4 + 8],
            &flags.to_le_bytes(),
            // The status fields, and eight 64-bit fields for the clock.
            &[clock_byte; 8 + 8 * 8],
            &counter_value.to_le_bytes(),
        ];
        let mut page = fields.concat();
        page.resize(4_096, 0);
        page
    }

    #[test]
    fn check_fails_after_a_restore_and_not_after_a_live_migration() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, encode_page(0x300, 0, 7)).unwrap();
        let generation = VmGeneration::open_device(file.path()).unwrap();
        std::fs::write(&file, encode_page(0x302, 2, 7)).unwrap();
        generation.check_unchanged().unwrap();
        std::fs::write(&file, encode_page(0x300, 4, 8)).unwrap();
        let message = generation.check_unchanged().unwrap_err().to_string();
        assert!(message.contains("from 7 to 8"), "{message}");
        VmGeneration::open_device(file.path()).unwrap().check_unchanged().unwrap();
    }

    #[test]
    fn file_without_a_counter_is_refused() {
        for (bytes, expected_kind) in [
            (encode_page(0xff, 0, 7), ErrorKind::Unsupported),
            (vec![0xff; 4_096], ErrorKind::InvalidData),
            (Vec::new(), ErrorKind::UnexpectedEof),
        ] {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, bytes).unwrap();
            assert_eq!(VmGeneration::open_device(file.path()).unwrap_err().kind(), expected_kind);
        }
    }
}
