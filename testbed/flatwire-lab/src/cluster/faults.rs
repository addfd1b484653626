//! Fault injection into processes, disks and links.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::{fs, io};

use anyhow::{Context, ensure};
use flatwire_model::{DirectedLinkId, NodeId, PlannerId};
use flatwire_replay::FaultStep;
use flatwire_scenario::FaultAction;
use nix::sys::signal::Signal;

use super::process::Process;
use super::{Cluster, lock_mutex};
use crate::clock::{get_time_until, read_clock_ns};
use crate::emulator::Conditions;

impl Cluster {
    /// Applies `action` to what runs on this host, and returns its steps. It does not wait for the
    /// end of a pause or for a restarted node. Steps on endpoints are left to the caller. After
    /// `wipe_planner` and `revert_planner_disk`, the planner is down until `restart_planner`.
    pub fn inject_fault(&self, action: &FaultAction) -> anyhow::Result<Vec<FaultStep>> {
        let network = self.get_network();
        let leader = self.find_leader();
        let steps = lock_mutex(&self.fault_expander).expand_action(network, action, leader);
        // Each kill waits for an exit, during which the other nodes of one crash must not run.
        for &step in steps.iter().skip(1) {
            if let FaultStep::Crash(node) = step
                && let Some(process) = self.processes.get(&node)
            {
                lock_mutex(process).send_signal(Signal::SIGSTOP);
            }
        }
        for &step in &steps {
            self.apply_step(step)
                .with_context(|| format!("cannot inject {}", action.format_detail(network)))?;
        }
        Ok(steps)
    }

    fn apply_step(&self, step: FaultStep) -> anyhow::Result<()> {
        match step {
            FaultStep::Crash(node) => self.kill_node(node),
            FaultStep::Restart(node) => {
                self.kill_node(node)?;
                self.update_process(node, Process::restart)
            }
            FaultStep::Pause { node, duration_ns } => self.pause_node(node, duration_ns),
            FaultStep::SetClockDrift { relay, drift_ppm } => self
                .update_process(NodeId::Relay(relay), |process| {
                    Ok(process.write_line(&format!("drift_ppm {drift_ppm}"))?)
                }),
            FaultStep::StepWallClock { relay, step_ms } => self
                .update_process(NodeId::Relay(relay), |process| {
                    Ok(process.write_line(&format!("step_ms {step_ms}"))?)
                }),
            FaultStep::SetCut { direction, is_cut } => {
                self.update_link(direction, |link| link.is_cut = is_cut)
            }
            FaultStep::SetLossRate { direction, loss_rate } => {
                self.update_link(direction, |link| link.loss_rate = loss_rate)
            }
            FaultStep::SetLatency { direction, latency_ns } => {
                let emulated_ns =
                    latency_ns.saturating_sub(self.wiring.get_ends(direction).network_latency_ns);
                self.update_link(direction, |link| link.latency_ns = emulated_ns)
            }
            FaultStep::SetPartitioned { planner, is_partitioned } => {
                self.partition_flags[planner.to_index()].store(is_partitioned, Ordering::Relaxed);
                Ok(())
            }
            FaultStep::WipeDisk(planner) => {
                self.update_disk(planner, |state, _| clear_directory(state))
            }
            FaultStep::CopyDisk(planner) => self.update_disk(planner, copy_directory),
            FaultStep::RevertDisk(planner) => {
                self.update_disk(planner, |state, copy| copy_directory(copy, state))
            }
            FaultStep::PauseEndpoint { .. } | FaultStep::ReconnectEndpoint(_) => Ok(()),
        }
    }

    pub(super) fn get_state_directory(&self, planner: PlannerId) -> &Path {
        &self.deployment.planners[planner.to_index()].config.node.state_directory
    }

    fn update_process(
        &self,
        node: NodeId,
        update: impl FnOnce(&mut Process) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.processes.get(&node).map_or(Ok(()), |process| update(&mut lock_mutex(process)))
    }

    fn kill_node(&self, node: NodeId) -> anyhow::Result<()> {
        self.update_process(node, |process| {
            process.kill();
            if let NodeId::Planner(planner) = node {
                // The file, if it exists, describes the killed process.
                fs::remove_file(self.get_status_file(planner)).ok();
            }
            Ok(())
        })
    }

    fn pause_node(&self, node: NodeId, duration_ns: u64) -> anyhow::Result<()> {
        self.update_process(node, |process| {
            let resume_ns = read_clock_ns() + duration_ns;
            process.resume_ns = process.resume_ns.max(resume_ns);
            process.send_signal(Signal::SIGSTOP);
            let process = Arc::downgrade(&self.processes[&node]);
            std::thread::Builder::new().spawn(move || {
                std::thread::sleep(get_time_until(resume_ns));
                if let Some(process) = process.upgrade() {
                    lock_mutex(&process).resume_if_due();
                }
            })?;
            Ok(())
        })
    }

    fn update_link(
        &self,
        direction: DirectedLinkId,
        update: impl FnOnce(&mut Conditions),
    ) -> anyhow::Result<()> {
        ensure!(
            self.wiring.get_ends(direction).emulator_addresses.is_some(),
            "link {} bypasses the emulator: set emulates_all_links",
            self.get_network().format_direction(direction)
        );
        self.emulator.update_conditions(direction, update);
        Ok(())
    }

    /// Calls `update` with the planner's state directory and that of its saved copy, while the
    /// planner is stopped.
    fn update_disk(
        &self,
        planner: PlannerId,
        update: impl FnOnce(&Path, &Path) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        self.update_process(NodeId::Planner(planner), |process| {
            let state_directory = self.get_state_directory(planner);
            process.stop_and_wait()?;
            let result = update(state_directory, &state_directory.with_extension("copy"));
            process.resume_if_due();
            Ok(result?)
        })
    }
}

fn clear_directory(directory: &Path) -> io::Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)?;
    }
    fs::create_dir(directory)
}

fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    let entries = fs::read_dir(source)?;
    clear_directory(destination)?;
    for entry in entries {
        let entry = entry?;
        let target = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target)?;
        } else if entry.file_type()?.is_file() {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}
