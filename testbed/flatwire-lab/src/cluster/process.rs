//! One supervised relay or planner process.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::{LazyLock, mpsc};

use anyhow::{Context, bail};
use nix::sys::signal::{Signal, kill};
use nix::sys::time::TimeValLike;
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};

use super::helper::NodeEnvironment;
use crate::clock::read_clock_ns;
use crate::wiring::Namespace;

const LOG_TAIL_LINE_COUNT: usize = 10;

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// The kernel sends the parent-death signal when the spawning *thread* exits, so every child is
/// spawned by one thread that lives as long as the process.
static SPAWNER: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, requests) = mpsc::channel::<SpawnRequest>();
    std::thread::spawn(move || {
        for (mut command, reply) in requests {
            reply.send(command.spawn()).ok();
        }
    });
    sender
});

/// The resources that a node has used, over all its restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessUsage {
    /// User and system time of all threads.
    pub cpu_ns: u64,
    /// The largest resident set.
    pub peak_memory_bytes: u64,
}

/// How to start a node.
pub(crate) struct ProcessSpec {
    /// For messages, such as `relay north-1`.
    pub label: String,
    pub executable: PathBuf,
    pub node_executable: PathBuf,
    pub arguments: &'static [&'static str],
    pub config_file: PathBuf,
    pub log_file: PathBuf,
    pub namespace: Option<Namespace>,
    pub cores: Vec<usize>,
    pub allows_realtime: bool,
}

impl ProcessSpec {
    fn create_environment(&self) -> NodeEnvironment {
        let arguments = self.arguments.iter().chain(&["--config"]).map(Into::into);
        NodeEnvironment {
            parent_pid: std::process::id(),
            network_namespace: self.namespace.as_ref().map(Namespace::format_path),
            cores: self.cores.clone(),
            node_executable: self.node_executable.clone(),
            deny_realtime: !self.allows_realtime,
            arguments: arguments.chain([self.config_file.clone().into()]).collect(),
        }
    }
}

/// A node that may be running. It is killed on drop, and by the kernel if the lab dies.
pub(crate) struct Process {
    spec: ProcessSpec,
    child: Option<Child>,
    /// The usage of the children that have been killed.
    past_usage: ProcessUsage,
    /// The end of the latest pause.
    pub resume_ns: u64,
    /// An exit that preceded [`Self::kill`], until [`Self::check_running`] reports it.
    unreported_exit: Option<anyhow::Error>,
}

impl Process {
    pub(crate) fn new(spec: ProcessSpec) -> Self {
        let past_usage = ProcessUsage::default();
        Self { spec, child: None, past_usage, resume_ns: 0, unreported_exit: None }
    }

    /// Starts the node, after killing it if it runs.
    pub(crate) fn restart(&mut self) -> anyhow::Result<()> {
        self.kill();
        let spec = &self.spec;
        let log = File::options().create(true).append(true).open(&spec.log_file);
        let log = log.with_context(|| spec.log_file.display().to_string())?;
        let mut command = spec.create_environment().create_command(&spec.executable);
        // In its own process group, the child does not get the terminal's Ctrl-C.
        command.process_group(0).stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
        command.env("NO_COLOR", "1");
        let (reply, result) = mpsc::channel();
        SPAWNER.send((command, reply)).ok().context("the spawner thread has ended")?;
        self.child = Some(result.recv()?.with_context(|| format!("cannot start {}", spec.label))?);
        Ok(())
    }

    /// Sends SIGKILL and waits for the exit.
    pub(crate) fn kill(&mut self) {
        self.past_usage = self.read_usage();
        self.resume_ns = 0;
        self.unreported_exit = self.check_running().err();
        if let Some(mut child) = self.child.take() {
            // Both calls fail only for a child that has been reaped.
            child.kill().and_then(|()| child.wait()).ok();
        }
    }

    /// Returns the process ID, unless the node was killed.
    pub(crate) fn get_pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    pub(crate) fn send_signal(&self, signal: Signal) {
        if let Some(pid) = self.get_pid() {
            // The child is not reaped, so the ID is still its own and the call cannot fail.
            kill(Pid::from_raw(pid.cast_signed()), signal).ok();
        }
    }

    /// Sends SIGSTOP and waits until every thread has stopped.
    pub(crate) fn stop_and_wait(&self) -> nix::Result<()> {
        let Some(pid) = self.get_pid() else { return Ok(()) };
        self.send_signal(Signal::SIGSTOP);
        let flags = WaitPidFlag::WSTOPPED | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT;
        waitid(Id::Pid(Pid::from_raw(pid.cast_signed())), flags).map(drop)
    }

    /// Sends SIGCONT, unless a pause is still in force.
    pub(crate) fn resume_if_due(&self) {
        if self.resume_ns <= read_clock_ns() {
            self.send_signal(Signal::SIGCONT);
        }
    }

    /// Writes `line` to the standard input of the node, if it runs.
    pub(crate) fn write_line(&mut self, line: &str) -> io::Result<()> {
        let stdin = self.child.as_mut().and_then(|child| child.stdin.as_mut());
        stdin.map_or(Ok(()), |stdin| writeln!(stdin, "{line}"))
    }

    /// Fails, with the end of the log, if the node has exited without being killed.
    pub(crate) fn check_running(&mut self) -> anyhow::Result<()> {
        self.unreported_exit.take().map_or(Ok(()), Err)?;
        let Some(status) = self.child.as_mut().map(Child::try_wait).transpose()?.flatten() else {
            return Ok(());
        };
        self.child = None;
        let log = std::fs::read_to_string(&self.spec.log_file).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
        bail!("{} exited unexpectedly ({status}); its log ends with:\n{tail}", self.spec.label)
    }

    pub(crate) fn read_usage(&self) -> ProcessUsage {
        let current = self.get_pid().and_then(read_process_usage).unwrap_or_default();
        ProcessUsage {
            cpu_ns: self.past_usage.cpu_ns + current.cpu_ns,
            peak_memory_bytes: self.past_usage.peak_memory_bytes.max(current.peak_memory_bytes),
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

fn read_process_usage(pid: u32) -> Option<ProcessUsage> {
    let clock = nix::time::clock_getcpuclockid(Pid::from_raw(pid.cast_signed())).ok()?;
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    Some(ProcessUsage {
        cpu_ns: clock.now().ok()?.num_nanoseconds().cast_unsigned(),
        peak_memory_bytes: peak?.trim().parse::<u64>().ok()? * 1024,
    })
}
