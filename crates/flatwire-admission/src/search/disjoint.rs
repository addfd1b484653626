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

/// The cheapest path can force its partner onto a long detour. If an accepted pair is that
/// unbalanced, this many further nodes are searched for a better one.
const REFINEMENT_NODE_COUNT: usize = 4;

/// The exclusion that a child node adds, after the index of the path that it applies to.
type Branch = (usize, Resource);

struct Search<'a, T, F> {
    finder: &'a PathFinder<'a>,
    evaluate: F,
    best: Option<T>,
    /// The summed squares of the path costs of `best`.
    best_score: u128,
    is_balanced: bool,
}

/// Returns the result of `evaluate` for `path_count` (1 or 2) cheap disjoint paths that use no
/// `excluded` resource.
pub(crate) fn find_disjoint_paths<T>(
    finder: &PathFinder,
    path_count: usize,
    excluded: &[Resource],
    evaluate: impl FnMut(&[Candidate]) -> Result<T, Rejection>,
) -> Option<T> {
    let mut search =
        Search { finder, evaluate, best: None, best_score: u128::MAX, is_balanced: false };
    let mut queue = VecDeque::from([vec![excluded.to_vec(); path_count]]);
    let mut visited = BTreeSet::new();
    let mut refinement_count = 0;
    while let Some(node) = queue.pop_front().filter(|_| !finder.has_reached_work_limit()) {
        let branches = search.expand_node(&node);
        refinement_count += usize::from(search.best.is_some());
        if search.is_balanced || refinement_count > REFINEMENT_NODE_COUNT {
            break;
        }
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
    search.best
}

impl<T, F: FnMut(&[Candidate]) -> Result<T, Rejection>> Search<'_, T, F> {
    fn expand_node(&mut self, node: &[Vec<Resource>]) -> Vec<Branch> {
        let Some(first) = self.finder.find_path(&node[0], &[]) else { return Vec::new() };
        let Some(second_excluded) = node.get(1) else {
            return Vec::from_iter(self.offer_paths(&[first]));
        };
        let first_resources = self.finder.list_resources(&first);
        let mut branch = None;
        // The detour around the first path may be too slow. The unconstrained second path then
        // shows which resource the first path has to give up.
        for avoided in [&first_resources[..], &[]] {
            let Some(second) = self.finder.find_path(second_excluded, avoided) else { continue };
            let mut resources = self.finder.list_resources(&second).into_iter();
            if let Some(shared) = resources.find(|resource| first_resources.contains(resource)) {
                return vec![(0, shared), (1, shared)];
            }
            branch = self.offer_paths(&[first.clone(), second]);
            if self.is_balanced {
                break;
            }
        }
        Vec::from_iter(branch)
    }

    /// Evaluates `paths` if they beat the best so far. Returns the branch that a rejection asks for.
    fn offer_paths(&mut self, paths: &[Candidate]) -> Option<Branch> {
        let score = paths.iter().map(|path| u128::from(path.cost).pow(2)).sum();
        if score < self.best_score {
            match (self.evaluate)(paths) {
                Ok(result) => (self.best, self.best_score) = (Some(result), score),
                Err(rejection) => return Some((rejection.path_index, rejection.resource?)),
            }
            self.is_balanced = paths[paths.len() - 1].cost * 2 <= paths[0].cost * 3;
        }
        None
    }
}
