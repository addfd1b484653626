//! Maps equivalent states of the model to one, which makes five nodes tractable.

use flatwire_model::PlannerId;

use super::{Node, Role, State};

/// Merges recorded reports, and sorts the nodes that never campaign: no vote names them, so they are
/// interchangeable.
pub(super) fn reduce_state(mut state: State, candidate_count: usize) -> State {
    let mut old_ids = Vec::from_iter(0..state.nodes.len());
    old_ids[candidate_count..].sort_by_cached_key(|&id| {
        let Node { vote, log, floor, role } = &state.nodes[id];
        let replies = Vec::from_iter(state.nodes.iter().map(|node| get_reply(&node.role, id)));
        (matches!(role, Role::Suspect { .. }), vote, log, floor, replies)
    });
    state.nodes = old_ids.iter().map(|&id| renumber_peers(&state.nodes[id], &old_ids)).collect();
    state
}

/// Returns what `role` has recorded of the node `id`, or 0.
fn get_reply(role: &Role, id: usize) -> u8 {
    match role {
        Role::Suspect { reports, .. } => reports.contains_key(&PlannerId::from_index(id)).into(),
        Role::Follower => 0,
        Role::Candidate { supporters } => supporters.contains(&id).into(),
        Role::Leader { matched_lengths } => matched_lengths[id],
    }
}

fn renumber_peers(node: &Node, old_ids: &[usize]) -> Node {
    let replies = old_ids.iter().map(|&id| get_reply(&node.role, id));
    let new_ids = replies.clone().enumerate().filter(|(_, reply)| *reply > 0).map(|(id, _)| id);
    let role = match &node.role {
        Role::Suspect { reports, first_round, barrier, watermark } => {
            // A clearance depends only on who reported, and on the greatest vote and log.
            let merged = reports.values().cloned().reduce(|mut merged, report| {
                merged.vote = merged.vote.max(report.vote);
                if report.last_log_id > merged.last_log_id {
                    (merged.last_log_id, merged.voters) = (report.last_log_id, report.voters);
                }
                merged
            });
            let reports = new_ids.map(PlannerId::from_index).zip(merged.into_iter().cycle());
            Role::Suspect {
                reports: reports.collect(),
                first_round: *first_round,
                barrier: *barrier,
                watermark: *watermark,
            }
        }
        Role::Follower => Role::Follower,
        Role::Candidate { .. } => Role::Candidate { supporters: new_ids.collect() },
        Role::Leader { .. } => Role::Leader { matched_lengths: replies.collect() },
    };
    Node { role, log: node.log.clone(), ..*node }
}
