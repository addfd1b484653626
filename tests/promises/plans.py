"""The names of the fault plans."""

from collections.abc import Callable
from functools import partial

import circuit_faults
import clock_faults
import election_faults
import faults
import gateway_faults
import key_faults
import lease_faults
import ledger_faults
import network_updates
import planner_faults
import proxy_faults
import receiver_faults
import relay_faults
import rolling_upgrade
import route_faults
import site_faults
import state_faults
import status_faults
import upgrades
from cluster import Cluster

# Each plan with its planner count.
PlanTable = dict[str, tuple[Callable[[Cluster], faults.Plan], int]]

# Keeps the relays that the lab started.
FIRST_BOOT_PLAN = "first-boot"
# These have gateways, and must lose no protected message even with --safety-only.
ROLLING_PLANS = ["rolling-upgrade", "rolling-upgrade-from-1"]
# These publish a certificate, for which the routes of online flows leave time for a proxy's frames.
PROXY_PLANS = [*ROLLING_PLANS, "proxies", "proxy-stalls"]
# The plans whose network has not been finalized on the previous release.
INITIAL_CLUSTER_VERSIONS = {"rolling-upgrade-from-1": 1}
# Their grid has the endpoints and relays of GATEWAY_HOMES.
GATEWAY_PLANS = [
    *ROLLING_PLANS,
    "udp-polls",
    "availability",
    "status",
    "handovers",
    "interrupted-handovers",
    "routed-transfers",
]

# These start on the previous release.
UPGRADE_PLANS: PlanTable = {
    **dict.fromkeys(ROLLING_PLANS, (rolling_upgrade.plan_rolling_upgrade, 3)),
    "mixed-releases": (upgrades.plan_mixed_releases, 3),
    "upgrade": (upgrades.plan_upgrade, 3),
    "upgrade-storm": (upgrades.plan_upgrade_after_storm, 3),
    "upgrade-restore": (upgrades.plan_backup_restore, 3),
    "downgrade": (upgrades.plan_downgrade, 3),
}

PLANS: PlanTable = {
    "transit": (faults.plan_transit_faults, 3),
    "links": (faults.plan_link_faults, 3),
    "edge": (faults.plan_edge_faults, 3),
    "planners": (faults.plan_planner_faults, 3),
    "five-planners": (faults.plan_planner_faults, 5),
    "disks": (faults.plan_disk_faults, 3),
    "clients": (faults.plan_client_faults, 3),
    "rolling": (faults.plan_rolling_restart, 3),
    "replay": (faults.plan_replay_faults, 3),
    "fenced": (faults.plan_fenced_receivers, 3),
    "long-pause": (partial(faults.plan_long_fault, "pause", ["a1", "planner-c1"]), 3),
    "long-partition": (
        partial(faults.plan_long_fault, "partition", ["a1", "t1", "c1"]),
        3,
    ),
    "random": (faults.plan_random_faults, 3),
    "short": (faults.plan_short_faults, 3),
    FIRST_BOOT_PLAN: (faults.plan_first_boot, 3),
    "failover": (planner_faults.plan_failovers, 3),
    "five-failover": (planner_faults.plan_failovers, 5),
    "five-disks": (planner_faults.plan_two_disk_faults, 5),
    "retries": (planner_faults.plan_retries, 3),
    "abandoned-close": (planner_faults.plan_abandoned_closes, 3),
    "restoration": (planner_faults.plan_restorations, 3),
    "lossy-links": (planner_faults.plan_lossy_links, 3),
    "backlog": (relay_faults.plan_backlogs, 3),
    "realtime": (relay_faults.plan_realtime_faults, 3),
    "alarms": (relay_faults.plan_alarm_bursts, 3),
    "short-stalls": (receiver_faults.plan_short_stalls, 3),
    "one-home": (receiver_faults.plan_one_home_replacements, 3),
    "lost-fence": (receiver_faults.plan_lost_fences, 3),
    "setup-storm": (ledger_faults.plan_setup_storm, 3),
    "power-loss": (partial(ledger_faults.plan_power_losses, 3), 3),
    "short-power-loss": (partial(ledger_faults.plan_power_losses, 1), 3),
    "full-links": (ledger_faults.plan_full_link_repairs, 3),
    "slower-network": (network_updates.plan_slower_networks, 3),
    "late-restore": (network_updates.plan_late_restores, 3),
    "frozen-routes": (state_faults.plan_frozen_routes, 3),
    "weaker-network": (state_faults.plan_weaker_networks, 3),
    "circuits": (circuit_faults.plan_cold_starts, 3),
    "circuit-changes": (circuit_faults.plan_circuit_changes, 3),
    "circuit-disks": (circuit_faults.plan_relay_disk_faults, 3),
    "outdated-routes": (circuit_faults.plan_outdated_routes, 3),
    "first-messages": (route_faults.plan_first_messages, 3),
    "double-failures": (route_faults.plan_double_failures, 3),
    "repaired-restore": (route_faults.plan_restores_after_repairs, 3),
    "clock-pauses": (clock_faults.plan_clock_pauses, 3),
    "lost-proposals": (planner_faults.plan_lost_proposals, 3),
    "unnamed-receivers": (lease_faults.plan_unnamed_receivers, 3),
    "proxies": (proxy_faults.plan_proxy_faults, 3),
    "pre-shared-keys": (key_faults.plan_pre_shared_keys, 3),
    "udp-polls": (gateway_faults.plan_udp_polls, 3),
    "availability": (gateway_faults.plan_availability, 3),
    "status": (status_faults.plan_status, 3),
    "handovers": (site_faults.plan_handovers, 3),
    "interrupted-handovers": (site_faults.plan_interrupted_handovers, 3),
    "routed-transfers": (site_faults.plan_routed_transfers, 3),
    "deposed-leaders": (election_faults.plan_deposed_leaders, 3),
    "quick-rollbacks": (election_faults.plan_quick_rollbacks, 5),
    "proxy-stalls": (proxy_faults.plan_proxy_stalls, 3),
    **UPGRADE_PLANS,
}
