//! Seeded random walks, for bounds that no exhaustive search covers.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use stateright::Model;

use super::{BootModel, Step};

const STEP_COUNT: usize = 200;
const STEP_KIND_COUNT: usize = 12;

/// Returns the lowest seed below `walk_count` whose walk replaces a committed entry.
pub(super) fn find_unsafe_walk(model: &BootModel, walk_count: u64) -> Option<u64> {
    let seeds = (0..walk_count as usize).into_par_iter().by_exponential_blocks();
    seeds.map(|seed| seed as u64).find_first(|&seed| is_walk_unsafe(model, seed))
}

/// Each combination of node, peer and kind of step has a random weight, which is redrawn after
/// each use. The weights span four orders of magnitude, so some replies are delayed for most of a walk.
fn is_walk_unsafe(model: &BootModel, seed: u64) -> bool {
    let (mut rng, node_count) = (ChaCha8Rng::seed_from_u64(seed), model.node_count);
    let draw_weight = |rng: &mut ChaCha8Rng| 1_u32 << rng.random_range(0..14);
    let weight_count = STEP_KIND_COUNT * node_count * node_count;
    let mut weights = Vec::from_iter((0..weight_count).map(|_| draw_weight(&mut rng)));
    let get_index = |&(id, step): &(usize, Step)| {
        let (kind, peer) = classify_step(step);
        (kind * node_count + id) * node_count + peer
    };
    let (mut state, mut actions) = (model.init_states().remove(0), Vec::new());
    for _ in 0..STEP_COUNT {
        actions.clear();
        model.actions(&state, &mut actions);
        // Boots are always enabled, and would otherwise all occur at the start.
        let may_boot = rng.random_ratio(1, 8);
        actions.retain(|(_, step)| may_boot || !matches!(step, Step::Reboot | Step::RollBack(_)));
        let Ok(action) = actions.choose_weighted(&mut rng, |action| weights[get_index(action)])
        else {
            continue;
        };
        weights[get_index(action)] = draw_weight(&mut rng);
        state = model.apply_action(&state, *action).unwrap_or(state);
    }
    state.is_violated
}

/// Returns the index of the kind of `step`, and its peer or 0.
fn classify_step(step: Step) -> (usize, usize) {
    match step {
        Step::Campaign => (0, 0),
        Step::RequestVote(peer) => (1, peer),
        Step::TakeLeadership => (2, 0),
        Step::Replicate(peer) => (3, peer),
        Step::Commit => (4, 0),
        Step::Reboot => (5, 0),
        Step::RollBack(_) => (6, 0),
        Step::Poll(peer) => (7, peer),
        Step::RequestBarrier(peer) => (8, peer),
        Step::AcceptBarrier => (9, 0),
        Step::AcceptWatermark => (10, 0),
        Step::ChangeMembership => (11, 0),
    }
}
