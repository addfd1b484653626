//! Creates the hosts of a scenario.

use std::sync::Arc;

use flatwire_crypto::PrivateKey;
use flatwire_model::{DirectedLinkId, Network, PlannerId, PublicKey, RelayId};
use flatwire_replay::Replay;
use flatwire_scenario::Scenario;
use rand::{RngExt, SeedableRng};

use crate::partition::Partition;
use crate::planner::PlannerHost;
use crate::relay::RelayHost;
use crate::shard::{Environment, Shard};
use crate::throttling::draw_throttling;
use crate::wire::Wire;
use crate::{Random, SimulationOptions};

fn assign_keys<'a>(
    public_keys: impl Iterator<Item = &'a mut PublicKey>,
    random: &mut Random,
) -> Vec<PrivateKey> {
    let assign_key = |public_key: &mut PublicKey| {
        let private_key = PrivateKey::from_bytes(random.random());
        *public_key = private_key.to_public_key();
        private_key
    };
    public_keys.map(assign_key).collect()
}

/// Creates the shards, with every relay and planner started at `now_ns`.
pub(super) fn create_shards(
    now_ns: u64,
    scenario: &Arc<Scenario>,
    partition: &Partition,
    options: SimulationOptions,
) -> Vec<Shard> {
    let random = &mut Random::seed_from_u64(options.seed);
    let mut network = scenario.network.clone();
    let relay_keys =
        assign_keys(network.relays.iter_mut().map(|relay| &mut relay.public_key), random);
    let planner_keys =
        assign_keys(network.planners.iter_mut().map(|planner| &mut planner.public_key), random);
    network.authority_keys = vec![super::operator::create_authority_key().to_public_key()];
    let network = Arc::new(network);
    let create_wire = |&direction: &DirectedLinkId| {
        let loss_rate = scenario.loss_rates.get(direction.to_link().to_index());
        Wire::new(&network, direction, loss_rate.copied().unwrap_or(0.0), partition)
    };
    let throttling = draw_throttling(&network, options, random);
    let create_relay = |id: RelayId, environment: &mut Environment| {
        let wires = network.get_relay(id).ports.iter().map(create_wire).collect();
        let mut relay = RelayHost::new(id, relay_keys[id.to_index()].clone(), wires, environment);
        relay.stalls = throttling[id.to_index()].clone();
        relay.start_process(now_ns, environment);
        relay
    };
    let get_shard = |endpoint| {
        Some(partition.locations[network.get_endpoint(endpoint).home_relays[0].to_index()].0)
    };
    let replays =
        Replay::create_shards(now_ns, scenario, random.random(), partition.shards.len(), get_shard);
    let mut shards = Vec::from_iter(replays.into_iter().enumerate().map(|(index, replay)| {
        let mut environment =
            Environment::new(network.clone(), options, Random::from_seed(random.random()));
        Shard {
            index,
            relays: partition.shards[index]
                .iter()
                .map(|&id| create_relay(id, &mut environment))
                .collect(),
            environment,
            planners: Vec::new(),
            replay,
            runs_client_timers: false,
            inbound_cells: Vec::new(),
            outbound_cells: Vec::new(),
        }
    }));
    let mut planner_network = network.clone();
    if let Some(bug) = options.planted_bug {
        bug.alter_planner_network(Arc::<Network>::make_mut(&mut planner_network));
    }
    for (index, private_key) in planner_keys.into_iter().enumerate() {
        let (shard_index, relay_index) =
            partition.locations[network.planners[index].relay.to_index()];
        let mut planner = PlannerHost::new(
            PlannerId::from_index(index),
            relay_index,
            planner_network.clone(),
            private_key,
        );
        planner.start_process(now_ns, options, random);
        shards[shard_index].planners.push(planner);
    }
    shards
}
