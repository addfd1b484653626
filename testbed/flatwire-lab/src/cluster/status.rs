//! What the running nodes say of themselves.

use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use flatwire_client::RelayChannel;
use flatwire_management::ManagementClient;
use flatwire_model::{NodeId, PlannerId, RelayId};
use flatwire_planner::{RoleStatus, STATUS_FILE_NAME};

use super::Cluster;
use crate::clock::read_clock_ns;

const READY_TIMEOUT: Duration = Duration::from_secs(60);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// A link that loses more than this may never come into service.
const MAX_USABLE_LOSS_RATE: f64 = 0.1;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Cluster {
    /// Waits until a planner leads, every running planner is trusted, and every running relay
    /// accepts messages and has its links to running relays in service. Times out after 60 s.
    pub async fn wait_until_ready(&self) -> anyhow::Result<()> {
        self.wait_until_ready_within(READY_TIMEOUT).await
    }

    /// Like [`Self::wait_until_ready`]. After `timeout`, the error names a node that is not ready.
    pub(crate) async fn wait_until_ready_within(&self, timeout: Duration) -> anyhow::Result<()> {
        let mut pending: Vec<_> =
            self.processes.keys().copied().filter(|&node| self.get_pid(node).is_some()).collect();
        let mut last_error = anyhow!("no status request was completed");
        let polling = async {
            while let Err(error) = self.check_pending_nodes(&mut pending).await {
                last_error = error;
                self.check_processes()?;
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            anyhow::Ok(())
        };
        tokio::time::timeout(timeout, polling).await.map_err(|_| {
            last_error.context(format!("the cluster is not ready after {timeout:.0?}"))
        })??;
        self.cold_start_ns.get_or_init(|| read_clock_ns() - self.launch_ns);
        Ok(())
    }

    /// Returns a client for the status and operator requests of `relay`.
    pub fn connect_management(&self, relay: RelayId) -> anyhow::Result<ManagementClient> {
        Ok(ManagementClient::new(RelayChannel::new(self.get_api_socket(relay))?))
    }

    /// Returns the running planner of this host that claims to lead in the highest term.
    pub fn find_leader(&self) -> Option<PlannerId> {
        let planners = (0..self.deployment.planners.len()).map(PlannerId::from_index);
        let leaders = planners.filter_map(|planner| {
            let status = self.read_planner_status(planner)?;
            status.is_leader.then_some((status.term, planner))
        });
        leaders.max().map(|(_, planner)| planner)
    }

    /// Returns whether every relay runs on this host.
    pub(crate) fn is_whole_grid(&self) -> bool {
        self.wiring.local_relays.len() + self.options.external_relays.len()
            == self.get_network().relays.len()
    }

    pub(super) fn get_status_file(&self, planner: PlannerId) -> std::path::PathBuf {
        self.get_state_directory(planner).join(STATUS_FILE_NAME)
    }

    fn read_planner_status(&self, planner: PlannerId) -> Option<RoleStatus> {
        self.get_pid(NodeId::Planner(planner))?;
        serde_json::from_slice(&std::fs::read(self.get_status_file(planner)).ok()?).ok()
    }

    /// Removes nodes from `pending` up to the first that is not ready.
    async fn check_pending_nodes(&self, pending: &mut Vec<NodeId>) -> anyhow::Result<()> {
        while let Some(&node) = pending.last() {
            match node {
                NodeId::Relay(relay) => {
                    let name = &self.get_network().get_relay(relay).name;
                    self.check_relay_ready(relay).await.with_context(|| format!("relay {name}"))?;
                }
                NodeId::Planner(planner) => ensure!(
                    self.read_planner_status(planner).is_some_and(|status| status.is_trusted),
                    "planner {} has not joined its group",
                    self.get_network().planners[planner.to_index()].name
                ),
            }
            pending.pop();
        }
        let planner_count = self.get_network().planners.len();
        let has_all_planners = self.is_whole_grid()
            && self.options.local_planners.as_ref().is_none_or(|ids| ids.len() == planner_count);
        ensure!(!has_all_planners || self.find_leader().is_some(), "no planner leads");
        Ok(())
    }

    async fn check_relay_ready(&self, relay: RelayId) -> anyhow::Result<()> {
        let status =
            self.connect_management(relay)?.with_timeout(STATUS_TIMEOUT).get_status().await;
        let status = status.with_context(|| {
            let threads = self.get_pid(NodeId::Relay(relay)).map(describe_threads);
            format!("it gives no status (threads: {})", threads.unwrap_or_default())
        })?;
        ensure!(status.is_ready(), "it has not read its flows from a planner leader");
        for link in status.links.iter().filter(|link| !link.state.is_in_service()) {
            ensure!(
                !self.is_link_expected(relay, &link.neighbor),
                "its link to {} is {:?}",
                link.neighbor,
                link.state
            );
        }
        Ok(())
    }

    /// Returns whether the link to `neighbor` must be in service before the cluster is ready.
    fn is_link_expected(&self, relay: RelayId, neighbor: &str) -> bool {
        let network = self.get_network();
        let direction = network
            .find_relay(neighbor)
            .and_then(|neighbor| network.find_direction(relay, neighbor));
        direction.is_some_and(|direction| {
            let node = NodeId::Relay(network.get_receiver(direction));
            let is_crashed = self.processes.contains_key(&node) && self.get_pid(node).is_none();
            let loss_rate = self.scenario.loss_rates.get(direction.to_link().to_index());
            let is_external =
                self.options.external_relays.contains(&network.get_receiver(direction));
            !is_crashed
                && !is_external
                && loss_rate.is_none_or(|&loss_rate| loss_rate <= MAX_USABLE_LOSS_RATE)
        })
    }
}

/// Lists the name of each thread of process `pid`, with the kernel function in which it waits.
fn describe_threads(pid: u32) -> String {
    let list_tasks = || {
        let tasks = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        Vec::from_iter(tasks.map(|task| task.path()))
    };
    // A listing can end early at a thread that exits, and then differs from the next.
    let (mut previous_tasks, mut tasks) = (list_tasks(), list_tasks());
    while tasks != previous_tasks {
        previous_tasks = std::mem::replace(&mut tasks, list_tasks());
    }
    let descriptions = tasks.iter().map(|task| {
        let [name, function] = ["comm", "wchan"]
            .map(|file| std::fs::read_to_string(task.join(file)).unwrap_or_default());
        match function.as_str() {
            "" | "0" => name.trim().to_owned(),
            function => format!("{} in {function}", name.trim()),
        }
    });
    Vec::from_iter(descriptions).join(", ")
}

#[cfg(test)]
mod tests {
    #[test]
    fn thread_description_names_each_thread() {
        let builder = std::thread::Builder::new().name("described".to_owned());
        let thread = builder.spawn(|| super::describe_threads(std::process::id())).unwrap();
        let description = thread.join().unwrap();
        assert!(description.split(", ").any(|entry| entry == "described"), "{description}");
    }
}
