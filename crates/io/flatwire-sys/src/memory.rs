//! Reusing memory. On a virtual machine, the first access to a page stalls the CPU in the hypervisor.

use std::fs::File;
use std::mem::MaybeUninit;

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};

/// Makes the allocator keep up to 32 MiB of freed memory per heap. Returning memory to the kernel
/// interrupts every CPU that runs a thread of the process, to flush its TLB.
pub fn retain_freed_memory() {
    #[cfg(target_env = "gnu")]
    for parameter in [libc::M_TRIM_THRESHOLD, libc::M_MMAP_THRESHOLD] {
        // SAFETY: the call takes no pointer and only changes the allocator's thresholds.
        unsafe { libc::mallopt(parameter, 32 << 20) };
    }
}

/// Touches each page of the capacity of `block`, and frees it. After [`retain_freed_memory`], the
/// thread that allocated `block` gets that memory again without a page fault.
pub fn prefault_block(mut block: Vec<u8>) {
    prefault_slice(block.spare_capacity_mut());
}

/// Makes each page of `entries` resident.
pub fn prefault_slice<T>(entries: &mut [MaybeUninit<T>]) {
    const PAGE_BYTES: usize = 4_096;
    for entry in entries.iter_mut().step_by((PAGE_BYTES / size_of::<T>()).max(1)) {
        *entry = MaybeUninit::zeroed();
    }
    std::hint::black_box(entries);
}

/// Advises the kernel to free the clean cached pages of `file`, so that later writes reuse them.
pub fn evict_cached_pages(file: &File) {
    let _ = posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
}
