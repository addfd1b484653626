//! Conflict-based search for paths that share no resource and that the caller accepts.
//!
//! A search node excludes some resources from each path. If the cheapest paths under these
//! exclusions share a resource, one of them must do without it, which gives two child nodes. No
//! solution is lost that way, so trap topologies and shared-risk groups need no special case.

use std::collections::{BTreeSet, VecDeque};

use super::paths::{Candidate, PathFinder};
use crate::topology::Resource;

/// The reason why candidates are not accepted: the path at `path_index` should avoid `resource`.
pub(crate) struct Rejection {
    pub path_index: usize,
    pub resource: Option<Resource>,
}

/// Returns the first result of `evaluate` for `path_count` (1 or 2) disjoint paths that use no
/// `excluded` resource.
pub(crate) fn find_disjoint_paths<T>(
    finder: &PathFinder,
    path_count: usize,
    excluded: &[Resource],
    mut evaluate: impl FnMut(&[Candidate]) -> Result<T, Rejection>,
) -> Option<T> {
    let mut queue = VecDeque::from([vec![excluded.to_vec(); path_count]]);
    let mut visited = BTreeSet::new();
    while let Some(node) = queue.pop_front().filter(|_| !finder.has_reached_work_limit()) {
        let branches = match expand_node(finder, &node, &mut evaluate) {
            Ok(result) => return Some(result),
            Err(branches) => branches,
        };
        for (path_index, resource) in branches {
            let mut child = node.clone();
            child[path_index].push(resource);
            child[path_index].sort_unstable();
            // The paths are interchangeable. The more constrained one is searched first.
            child.sort_unstable_by(|left, right| (right.len(), right).cmp(&(left.len(), left)));
            if visited.insert(child.clone()) {
                queue.push_back(child);
            }
        }
    }
    None
}

/// Returns an accepted result, or the exclusion that each child node adds to one path.
fn expand_node<T>(
    finder: &PathFinder,
    node: &[Vec<Resource>],
    evaluate: &mut impl FnMut(&[Candidate]) -> Result<T, Rejection>,
) -> Result<T, Vec<(usize, Resource)>> {
    let to_branches = |rejection: Rejection| {
        Vec::from_iter(rejection.resource.map(|resource| (rejection.path_index, resource)))
    };
    let first = finder.find_path(&node[0], &[]).ok_or_else(Vec::new)?;
    let Some(second_excluded) = node.get(1) else {
        return evaluate(&[first]).map_err(to_branches);
    };
    let first_resources = finder.list_resources(&first);
    let mut branches = Vec::new();
    // The detour around the first path may be too slow. The unconstrained second path then shows
    // which resource the first path has to give up.
    for avoided in [&first_resources[..], &[]] {
        let Some(second) = finder.find_path(second_excluded, avoided) else { continue };
        let mut second_resources = finder.list_resources(&second).into_iter();
        if let Some(shared) = second_resources.find(|resource| first_resources.contains(resource)) {
            return Err(vec![(0, shared), (1, shared)]);
        }
        match evaluate(&[first.clone(), second]) {
            Ok(result) => return Ok(result),
            Err(rejection) => branches = to_branches(rejection),
        }
    }
    Err(branches)
}
