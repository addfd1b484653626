//! The lab's helper processes, which are hidden subcommands of `flatwire lab`.

use std::ffi::OsString;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::process::{CommandExt, parent_id};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use nix::sched::{CloneFlags, setns};
use nix::sys::signal::{SigSet, Signal};

/// A node that is being killed may still create a file while its directory is removed.
const REMOVAL_ATTEMPT_COUNT: usize = 50;
const REMOVAL_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The subcommands with which a [`Cluster`](super::Cluster) calls its executable.
#[derive(Debug, clap::Subcommand)]
pub enum HelperCommand {
    /// Set up this process for a node of the lab, then execute the node's command
    #[command(hide = true)]
    ExecNode(NodeEnvironment),
    /// Create a temporary directory, print its path, and remove it at the end of standard input
    #[command(hide = true)]
    HoldDirectory,
}

impl HelperCommand {
    /// Runs the subcommand. `exec-node` returns only if it fails.
    pub fn run_command(self) -> anyhow::Result<()> {
        match self {
            Self::ExecNode(environment) => environment.execute_node(),
            Self::HoldDirectory => hold_directory(),
        }
    }
}

/// The process attributes of a node. The child sets them itself, so that the lab can use
/// `posix_spawn`: a `fork` takes time in proportion to the lab's memory and stalls its threads.
#[derive(Debug, clap::Args)]
pub struct NodeEnvironment {
    /// The node receives SIGKILL when the thread of this process that spawned it exits
    #[arg(long)]
    pub(super) parent_pid: u32,
    #[arg(long)]
    pub(super) network_namespace: Option<String>,
    #[arg(long = "core")]
    pub(super) cores: Vec<usize>,
    #[arg(long)]
    pub(super) deny_realtime: bool,
    #[arg(long)]
    pub(super) node_executable: PathBuf,
    /// The arguments of the node's `flatwire` command
    #[arg(last = true)]
    pub(super) arguments: Vec<OsString>,
}

impl NodeEnvironment {
    /// Returns the command that starts the node in this environment.
    pub(super) fn create_command(&self, executable: &Path) -> Command {
        let mut command = Command::new(executable);
        command
            .args(["lab", "exec-node", &format!("--parent-pid={}", self.parent_pid)])
            .args(self.network_namespace.iter().map(|path| format!("--network-namespace={path}")))
            .args(self.cores.iter().map(|core| format!("--core={core}")))
            .args(self.deny_realtime.then_some("--deny-realtime"))
            .arg("--node-executable")
            .arg(&self.node_executable)
            .arg("--")
            .args(&self.arguments);
        command
    }

    fn execute_node(self) -> anyhow::Result<()> {
        nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
        // A parent that exited before the call above sends no signal.
        ensure!(parent_id() == self.parent_pid, "process {} has exited", self.parent_pid);
        flatwire_sys::thread::set_affinity(&self.cores)?;
        if let Some(path) = self.network_namespace {
            setns(File::open(&path).context(path)?, CloneFlags::CLONE_NEWNET)?;
        }
        let mut command = Command::new(self.node_executable);
        if self.deny_realtime {
            flatwire_sys::supervision::deny_realtime_priority(&mut command);
        }
        Err(command.args(self.arguments).exec().into())
    }
}

fn hold_directory() -> anyhow::Result<()> {
    // A service manager sends these to every process of the lab.
    SigSet::from_iter([Signal::SIGINT, Signal::SIGTERM, Signal::SIGHUP]).thread_block()?;
    let directory = tempfile::TempDir::with_prefix("flatwire-")?;
    let mut output = std::io::stdout();
    output.write_all(&[directory.path().as_os_str().as_bytes(), b"\0"].concat())?;
    output.flush()?;
    std::io::copy(&mut std::io::stdin(), &mut std::io::sink())?;
    for _ in 1..REMOVAL_ATTEMPT_COUNT {
        if std::fs::remove_dir_all(&directory).is_ok() || !directory.path().exists() {
            return Ok(());
        }
        std::thread::sleep(REMOVAL_RETRY_INTERVAL);
    }
    Ok(directory.close()?)
}

/// A directory that is removed on drop, and also if this process aborts or is killed.
pub(super) struct TemporaryDirectory {
    pub path: PathBuf,
    holder: Child,
}

impl TemporaryDirectory {
    pub(crate) fn create(executable: &Path) -> anyhow::Result<Self> {
        let mut command = Command::new(executable);
        command.args(["lab", "hold-directory"]).process_group(0);
        let holder = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let holder = holder.with_context(|| format!("cannot run {}", executable.display()))?;
        let mut directory = Self { path: PathBuf::new(), holder };
        let output = directory.holder.stdout.take().expect("standard output is piped");
        let path = BufReader::new(output).split(0).next();
        let path = path.context("cannot create a temporary directory")??;
        directory.path = OsString::from_vec(path).into();
        Ok(directory)
    }
}

impl Drop for TemporaryDirectory {
    fn drop(&mut self) {
        // `wait` first closes the holder's standard input. The holder reports its own errors.
        self.holder.wait().ok();
    }
}
