//! Reusing memory. On a virtual machine, the first access to a page stalls the CPU in the hypervisor.

use std::fs::File;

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

/// Advises the kernel to free the clean cached pages of `file`, so that later writes reuse them.
pub fn evict_cached_pages(file: &File) {
    let _ = posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
}
