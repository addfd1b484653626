//! Another program changes the cores and priorities of a running relay's and planner's threads.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use flatwire_lab::{Cluster, ClusterOptions, create_ladder_scenario};
use flatwire_model::{NodeId, PlannerId, RelayId};
use flatwire_sys::thread::{
    get_affinity, get_thread_affinity, get_thread_policy, set_thread_affinity,
};

const TIMEOUT: Duration = Duration::from_secs(60);

fn list_threads(pid: u32) -> Vec<(i32, String)> {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    Vec::from_iter(threads.filter_map(|thread| {
        let name = std::fs::read_to_string(thread.path().join("comm")).ok()?;
        Some((thread.file_name().to_str()?.parse().ok()?, name.trim().to_owned()))
    }))
}

/// Returns the threads of `pid` that may run on `core`, with their numbers of cores.
fn list_core_users(pid: u32, core: usize) -> BTreeSet<(String, usize)> {
    let users = list_threads(pid).into_iter().filter_map(|(thread_id, name)| {
        let cores = get_thread_affinity(thread_id).ok()?;
        cores.contains(&core).then_some((name, cores.len()))
    });
    users.filter(|user| *user != ("pacer-spinner".to_owned(), 1)).collect()
}

async fn wait_until(description: &str, condition: impl Fn() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TIMEOUT, "timeout of {TIMEOUT:?}: {description}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root; .ci/suites/lab.sh runs it"]
async fn cores_and_priorities_are_restored_after_a_reset() -> anyhow::Result<()> {
    let cores = get_affinity()?;
    let pacer_core = cores[0];
    let mut options = ClusterOptions::new(env!("CARGO_BIN_EXE_flatwire"));
    options.allows_realtime = true;
    options.edit_relay = Arc::new(move |relay, config| {
        config.pacer.core = (relay == RelayId(0)).then_some(pacer_core);
        config.pacer.other_cores.clear();
    });
    let cluster = Cluster::start(create_ladder_scenario(2), options).await?;
    let [relay_pid, planner_pid] = [NodeId::Relay(RelayId(0)), NodeId::Planner(PlannerId(0))]
        .map(|node| cluster.get_pid(node).unwrap());
    let has_own_core = || {
        list_core_users(relay_pid, pacer_core) == [("pacer".to_owned(), 1)].into()
            && list_core_users(planner_pid, pacer_core).is_empty()
    };
    wait_until("the pacer has its core at the start", has_own_core).await;
    for (thread_id, _) in [relay_pid, planner_pid].into_iter().flat_map(list_threads) {
        let _ = set_thread_affinity(thread_id, &[pacer_core, cores[1]]);
    }
    wait_until("the pacer has its core again", has_own_core).await;

    let threads = list_threads(relay_pid);
    let pacer_id = threads.iter().find(|(_, name)| name == "pacer").unwrap().0;
    for policy in [["--other", "0"], ["--fifo", "60"]] {
        let arguments = ["--all-tasks", policy[0], "--pid", policy[1], &relay_pid.to_string()];
        assert!(std::process::Command::new("chrt").args(arguments).status()?.success());
        let has_priorities = || {
            let get_priority = |id| get_thread_policy(id).map_or(0, |policy| policy.priority);
            threads.iter().all(|&(id, _)| (get_priority(id) >= 50) == (id == pacer_id))
                && [pacer_id, relay_pid.cast_signed()].map(get_priority) == [50, 10]
        };
        wait_until("the pacer and the event loop have their priorities", has_priorities).await;
    }
    Ok(())
}
