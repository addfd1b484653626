//! Anonymous network namespaces.

use std::fs::File;
use std::io::{Seek, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, ensure};
use nix::sched::{CloneFlags, setns, unshare};

/// A network namespace that has no name and no mount. The kernel removes it, with its interfaces,
/// when the lab and its children are gone, however they end.
#[derive(Clone)]
pub struct Namespace(Arc<OwnedFd>);

impl Namespace {
    /// Creates a namespace without IPv6, whose neighbor discovery would show in captures.
    pub fn create() -> anyhow::Result<Self> {
        run_on_new_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET)
                .context("cannot create a network namespace: --network netns needs root")?;
            if std::fs::exists("/proc/sys/net/ipv6")? {
                std::fs::write("/proc/sys/net/ipv6/conf/default/disable_ipv6", "1")?;
            }
            Ok(Self(Arc::new(File::open("/proc/thread-self/ns/net")?.into())))
        })
    }

    /// Returns a path by which another process can refer to the namespace.
    pub fn format_path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    /// Runs `body` in the namespace. Sockets and processes that it creates stay there.
    pub fn run_inside<T: Send>(
        &self,
        body: impl FnOnce() -> anyhow::Result<T> + Send,
    ) -> anyhow::Result<T> {
        run_on_new_thread(|| {
            setns(&self.0, CloneFlags::CLONE_NEWNET)?;
            body()
        })
    }

    /// Runs the lines of `script` with `program -batch`, where `program` is `ip` or `tc`.
    pub fn run_batch(&self, program: &str, script: &str) -> anyhow::Result<()> {
        self.run_inside(|| run_batch(program, script))
    }
}

/// Like [`Namespace::run_batch`], in the calling thread's namespace.
pub(crate) fn run_batch(program: &str, script: &str) -> anyhow::Result<()> {
    let mut input = tempfile::tempfile()?;
    input.write_all(script.as_bytes())?;
    input.rewind()?;
    let output = Command::new(program).args(["-batch", "-"]).stdin(input).output();
    let output = output.with_context(|| format!("cannot run `{program}`: install iproute2"))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`{program} -batch` failed: {}", message.trim());
    Ok(())
}

fn run_on_new_thread<T: Send>(body: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| scope.spawn(body).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
