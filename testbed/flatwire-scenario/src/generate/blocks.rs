//! A load that switches between calm and storm in blocks of random order, for the leak test.

use std::ops::Range;

use flatwire_audit::capture::Window;
use flatwire_model::NS_PER_MS;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::messages::generate_messages;
use super::{GenerateOptions, Random};
use crate::Flow;
use crate::manifest::Manifest;
use crate::scenario::Scenario;
use crate::time::convert_to_seconds;

/// Short, so that few close requests fall into the next block.
const TRANSIENT_LIFETIME_NS: u64 = 100 * NS_PER_MS;

/// Replaces the messages and short-lived flows of a scenario that was generated with `options`.
/// Half of the `block_count` blocks are storms. Returns the blocks, in replay time.
pub fn generate_block_load(
    scenario: &mut Scenario,
    options: &GenerateOptions,
    block_count: u64,
    block_ns: u64,
) -> Vec<Window> {
    let mut random = Random::seed_from_u64(options.seed);
    let blocks = draw_blocks(block_count, block_ns, &mut random);
    let storms_ns = list_storms(&blocks);
    let templates: Vec<Flow> =
        scenario.flows.extract_if(.., |flow| flow.close_time_ns.is_some()).collect();
    add_block_setups(&mut scenario.flows, &templates, &storms_ns, options, &mut random);
    let duration_ns = block_count * block_ns;
    scenario.messages = generate_messages(
        &scenario.network,
        &scenario.flows,
        duration_ns,
        &storms_ns,
        &storms_ns[0],
        options,
        &mut random,
    );
    scenario.manifest =
        Manifest { duration_s: convert_to_seconds(duration_ns), ..Manifest::default() };
    blocks
}

/// Returns consecutive blocks from time 0, of which a random half are storms.
pub(super) fn draw_blocks(block_count: u64, block_ns: u64, random: &mut Random) -> Vec<Window> {
    let mut labels: Vec<bool> = (0..block_count).map(|index| index % 2 == 0).collect();
    labels.shuffle(random);
    let create_block = |(index, is_storm)| Window {
        start_ns: index * block_ns,
        end_ns: (index + 1) * block_ns,
        is_storm,
    };
    (0..block_count).zip(labels).map(create_block).collect()
}

pub(super) fn list_storms(blocks: &[Window]) -> Vec<Range<u64>> {
    blocks.iter().filter(|block| block.is_storm).map(|block| block.start_ns..block.end_ns).collect()
}

/// Adds a setup storm of short-lived copies of `templates` in each of `storms_ns`.
pub(super) fn add_block_setups(
    flows: &mut Vec<Flow>,
    templates: &[Flow],
    storms_ns: &[Range<u64>],
    options: &GenerateOptions,
    random: &mut Random,
) {
    for storm_ns in storms_ns {
        let duration_s = convert_to_seconds(storm_ns.end - storm_ns.start);
        for _ in 0..(duration_s * f64::from(options.get_setup_rate())) as usize {
            let open_time_ns = random.random_range(storm_ns.start + 1..storm_ns.end);
            let Some(template) = templates.choose(random) else { return };
            flows.push(Flow {
                name: format!("transient-{}", flows.len()),
                open_time_ns,
                is_standing: false,
                close_time_ns: Some(open_time_ns + TRANSIENT_LIFETIME_NS),
                ..template.clone()
            });
        }
    }
    flows.sort_by_key(|flow| flow.open_time_ns);
}
