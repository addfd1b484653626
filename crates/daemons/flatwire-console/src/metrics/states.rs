//! The metrics that come from the link state and the planners.

use std::collections::BTreeMap;
use std::fmt;

use flatwire_control::activity::ActivityTotals;
use flatwire_model::{
    ClusterVersion, DirectedLinkId, FlowState, HealthLabel, PlannerId, RelayId, Release,
};

use super::FamilyWriter;
use crate::health::{FLOW_CLASSES, Health};
use crate::store::Store;

type LinkMetric = (&'static str, &'static str, fn(&Store, DirectedLinkId) -> Option<f64>);
type ActivityMetric = (&'static str, &'static str, fn(&ActivityTotals) -> f64);
type ReleaseMetric = (&'static str, &'static str, fn(&Release) -> ClusterVersion);

const ACTIVITY_METRICS: [ActivityMetric; 3] = [
    (
        "planner_activities_total",
        "The leader's disk writes, commits, ledger locks and searches, by planner and activity.",
        |totals| totals.count as f64,
    ),
    ("planner_slow_activities_total", "Activities that took 50 ms or more.", |totals| {
        totals.slow_count as f64
    }),
    ("planner_activity_seconds_total", "Summed duration of the activities.", |totals| {
        totals.duration.as_secs_f64()
    }),
];

const LINK_METRICS: [LinkMetric; 5] = [
    ("link_up", "Whether the link is in service; absent if unknown.", |store, direction| {
        let health = store.get_link_health(direction.to_link());
        (health != Health::Unknown).then_some(f64::from(health != Health::Down))
    }),
    ("link_capacity_bytes_per_second", "Leased capacity.", |store, direction| {
        Some(store.network.get_link(direction).capacity_bps as f64 / 8.0)
    }),
    ("link_cover_bytes_per_second", "Wire rate of the schedule.", |store, direction| {
        Some(store.network.get_schedule(direction).wire_bps() as f64 / 8.0)
    }),
    ("link_reserved_bytes_per_second", "Summed peak rate of the flows.", |store, direction| {
        Some(store.get_reservation(direction)?.bytes_per_second as f64)
    }),
    ("link_reserved_ratio", "Reserved share of the cover, with bursts.", |store, direction| {
        Some(f64::from(store.get_reservation(direction)?.utilization_permille) / 1e3)
    }),
];

pub(crate) fn write_states(writer: &mut FamilyWriter, store: &Store) -> fmt::Result {
    let (is_connected, version) = (store.is_connected(), store.network.version);
    writer.write_gauge(
        "console_connected",
        "Whether the local relay answers.",
        is_connected.into(),
    )?;
    if is_connected {
        writer.write_gauge(
            "network_version",
            "Network version of the local relay.",
            version as f64,
        )?;
        write_releases(writer, store)?;
        write_relays(writer, store)?;
        write_links(writer, store)?;
        write_planners(writer, store)?;
        write_activities(writer, store)?;
        write_flows(writer, store)?;
    }
    Ok(())
}

fn write_releases(writer: &mut FamilyWriter, store: &Store) -> fmt::Result {
    let network = &store.network;
    writer.write_gauge(
        "cluster_version",
        "Cluster version in effect.",
        network.cluster_version.0.into(),
    )?;
    let relays = network.relays.iter().enumerate().filter_map(|(index, relay)| {
        Some(("relay", &*relay.name, store.get_relay_release(RelayId::from_index(index))?))
    });
    let planners = network.planners.iter().enumerate().filter_map(|(index, planner)| {
        Some(("planner", &*planner.name, store.get_planner_release(PlannerId::from_index(index))?))
    });
    let bounds: [ReleaseMetric; 2] = [
        (
            "node_oldest_cluster_version",
            "Earliest version that the node's release runs.",
            |release| release.oldest_cluster_version,
        ),
        (
            "node_latest_cluster_version",
            "Latest version that the node's release runs.",
            |release| release.latest_cluster_version,
        ),
    ];
    bounds.into_iter().try_for_each(|(metric, help, get_version)| {
        let series = relays.clone().chain(planners.clone()).map(|(kind, name, release)| {
            (
                vec![("kind", kind), ("node", name), ("release", &*release.name)],
                get_version(release).0.into(),
            )
        });
        writer.write_family(metric, help, series)
    })
}

fn write_relays(writer: &mut FamilyWriter, store: &Store) -> fmt::Result {
    let relays = store.network.relays.iter().enumerate().filter_map(|(index, relay)| {
        let health = store.get_relay_health(RelayId::from_index(index));
        (health != Health::Removed).then_some((&*relay.name, health, &store.relays[index]))
    });
    let states = relays
        .clone()
        .map(|(name, health, _)| (vec![("relay", name), ("state", health.into())], 1.0));
    writer.write_family("relay_state", "1 for the relay's current state.", states)?;
    let ages = relays.filter_map(|(name, _, entry)| {
        Some((vec![("relay", name)], entry.report.get_age()?.as_secs_f64()))
    });
    writer.write_family("relay_report_age_seconds", "Time since the relay last answered.", ages)
}

fn write_links(writer: &mut FamilyWriter, store: &Store) -> fmt::Result {
    let network = &store.network;
    for (name, help, get_value) in LINK_METRICS {
        let directions = network
            .iter_directions()
            .filter(|direction| store.get_link_health(direction.to_link()) != Health::Removed);
        let series = directions.filter_map(|direction| {
            let [relay, neighbor] =
                [network.get_sender(direction), network.get_receiver(direction)]
                    .map(|relay| &*network.get_relay(relay).name);
            Some((vec![("relay", relay), ("neighbor", neighbor)], get_value(store, direction)?))
        });
        writer.write_family(name, help, series)?;
    }
    Ok(())
}

fn write_planners(writer: &mut FamilyWriter, store: &Store) -> fmt::Result {
    let states = store.network.planners.iter().enumerate().filter_map(|(index, planner)| {
        let health = store.get_planner_health(PlannerId::from_index(index));
        let labels = vec![("planner", &*planner.name), ("state", health.into())];
        (health != Health::Removed).then_some((labels, 1.0))
    });
    writer.write_family("planner_state", "1 for the planner's current state.", states)?;
    let stop = store.diagnose_admission_stop();
    let series = [match &stop {
        Some(stop) => (vec![("cause", &*stop.cause), ("remedy", &*stop.remedy)], 1.0),
        None => (vec![("cause", ""), ("remedy", "")], 0.0),
    }];
    writer.write_family(
        "admission_stopped",
        "1 while no flow can be opened or rerouted; 0 while the console is cut off.",
        series,
    )?;
    let has_leader = store.find_leader().is_some();
    writer.write_gauge(
        "planner_has_leader",
        "Whether a majority follows one leader.",
        has_leader.into(),
    )
}

fn write_activities(writer: &mut FamilyWriter, store: &Store) -> fmt::Result {
    let Some((leader, report)) = store.leader_activities.get_fresh() else { return Ok(()) };
    let Some(planner) = store.network.planners.get(leader.to_index()) else { return Ok(()) };
    ACTIVITY_METRICS.into_iter().try_for_each(|(name, help, get_value)| {
        let series = report.iter().map(|(activity, totals)| {
            (
                vec![("planner", &*planner.name), ("activity", activity.get_name())],
                get_value(totals),
            )
        });
        writer.write_family(name, help, series)
    })
}

fn write_flows(writer: &mut FamilyWriter, store: &Store) -> fmt::Result {
    let circuits = store.list_unavailable_circuits();
    let states = Vec::from_iter(circuits.iter().map(|circuit| circuit.state.to_string()));
    let series = circuits.iter().zip(&states).map(|(circuit, state)| {
        (vec![("source", circuit.source), ("flow", circuit.name), ("state", state.as_str())], 1.0)
    });
    writer.write_family(
        "circuit_unavailable",
        "1 for each circuit that is not known to work, by source, flow and state.",
        series,
    )?;
    let Some(flow_counts) = store.get_flow_counts() else { return Ok(()) };
    let classes = FLOW_CLASSES.map(|class| class.to_string());
    let mut write_counts = |name, help, key, get_value: fn(HealthLabel) -> Option<String>| {
        let mut totals = BTreeMap::<_, u32>::new();
        for (class, counts) in classes.iter().zip(flow_counts) {
            for (label, count) in HealthLabel::ALL.into_iter().zip(counts) {
                if let Some(value) = get_value(label) {
                    *totals.entry((class, value)).or_default() += count;
                }
            }
        }
        let series = totals.iter().map(|((class, value), &count)| {
            (vec![("class", class.as_str()), (key, value.as_str())], count.into())
        });
        writer.write_family(name, help, series)
    };
    write_counts("flows", "Active flows in the ledger.", "state", |label| {
        Some(label.to_state().to_string())
    })?;
    let help = "Flows that have what they requested, by the failures that they survive.";
    write_counts("healthy_flows", help, "protection", |label| {
        (label.to_state() == FlowState::Protected).then(|| label.to_string())
    })
}
