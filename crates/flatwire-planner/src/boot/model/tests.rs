//! The bounds within which the model is checked.

use stateright::{Checker, HasDiscoveries, Model};

use super::{BootModel, SAFETY, Variant};

fn assert_safe(node_count: usize, candidate_count: usize, max_term: u8, max_boot_count: u8) {
    let variant = Variant::Complete;
    let model = BootModel { variant, node_count, candidate_count, max_term, max_boot_count };
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(8));
    let checker = model.checker().threads(thread_count).spawn_dfs().join();
    println!(
        "{node_count} nodes, {candidate_count} candidates, {max_term} terms, {max_boot_count} boots: {} states",
        checker.unique_state_count()
    );
    checker.assert_properties();
}

#[test]
fn boot_rule_preserves_committed_entries() {
    assert_safe(3, 3, 1, 2);
}

#[test]
#[ignore = "takes minutes"]
fn boot_rule_preserves_committed_entries_with_larger_bounds() {
    assert_safe(3, 3, 1, 3);
    assert_safe(3, 3, 2, 1);
    assert_safe(3, 3, 2, 2);
}

#[test]
#[ignore = "takes minutes"]
fn boot_rule_preserves_committed_entries_with_five_nodes() {
    assert_safe(5, 2, 1, 1);
    assert_safe(5, 2, 1, 2);
}

#[test]
fn model_checker_finds_each_planted_defect() {
    for variant in [Variant::IgnoresFloor, Variant::IgnoresVote, Variant::PollsMajority] {
        for (node_count, candidate_count) in [(3, 3), (5, 2)] {
            let model =
                BootModel { variant, node_count, candidate_count, max_term: 1, max_boot_count: 1 };
            let checker =
                model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
            let counterexample = checker.discovery(SAFETY);
            assert!(counterexample.is_some(), "{variant:?} is safe with {node_count} nodes");
        }
    }
}
