//! Conflict-based search for paths that share no resource and that the caller accepts.
//!
//! A search node excludes some resources from each path. If the cheapest paths under these
//! exclusions share a resource, one of them must do without it, which gives two child nodes. No
//! solution is lost that way, so trap topologies and shared-risk groups need no special case.
//! Likewise, any alternative to rejected paths does without one of their links.

use std::collections::{BTreeSet, VecDeque};

use super::astar::RunResult;
use super::paths::{Candidate, PathFinder};
use crate::topology::Resource;

/// The exclusions that may lead from rejected candidates to acceptable ones.
#[derive(Default)]
pub(crate) struct Rejection {
    pub preferred: Option<Branch>,
    /// Searched only if all preferred branches end without a result.
    pub fallbacks: Vec<Branch>,
}

/// The cheapest path can force its partner onto a long detour. If an accepted pair is that
/// unbalanced, this many further nodes are searched for a better one.
const REFINEMENT_NODE_COUNT: usize = 4;

/// A search that has no result after this many nodes tests whether all paths share a resource.
const CUT_TEST_NODE_COUNT: usize = 16;

/// The exclusion that a child node adds, after the index of the path that it applies to.
pub(crate) type Branch = (usize, Resource);

/// The excluded resources of each path.
type Node = Vec<Vec<Resource>>;

fn create_child(node: &[Vec<Resource>], (path_index, resource): Branch) -> Node {
    let mut child = node.to_vec();
    child[path_index].push(resource);
    child[path_index].sort_unstable();
    // The paths are interchangeable. The more constrained one is searched first.
    child.sort_unstable_by(|left, right| (right.len(), right).cmp(&(left.len(), left)));
    child
}

struct Search<'a, T, F> {
    finder: PathFinder<'a>,
    evaluate: F,
    best: Option<T>,
    /// The summed squares of the path costs of `best`.
    best_score: u128,
    is_balanced: bool,
    queue: VecDeque<Node>,
    fallback_queue: VecDeque<Node>,
}

/// Returns the result of `evaluate` for `path_count` (1 or 2) cheap disjoint paths that use no
/// `excluded` resource.
pub(crate) fn find_disjoint_paths<T>(
    finder: PathFinder,
    path_count: usize,
    excluded: &[Resource],
    evaluate: impl FnMut(&[Candidate]) -> Result<T, Rejection>,
) -> Option<T> {
    let mut search = Search {
        finder,
        evaluate,
        best: None,
        best_score: u128::MAX,
        is_balanced: false,
        queue: VecDeque::from([vec![excluded.to_vec(); path_count]]),
        fallback_queue: VecDeque::new(),
    };
    let mut visited = BTreeSet::new();
    let mut refinement_count = 0;
    while let Some(node) = search.pop_node().filter(|_| !search.finder.has_reached_work_limit()) {
        if visited.contains(&node) {
            continue;
        }
        search.expand_node(&node);
        refinement_count += usize::from(search.best.is_some());
        if search.is_balanced || refinement_count > REFINEMENT_NODE_COUNT {
            break;
        }
        visited.insert(node);
        if visited.len() == CUT_TEST_NODE_COUNT
            && path_count > 1
            && search.best.is_none()
            && has_unavoidable_resource(&mut search.finder, excluded)
        {
            break;
        }
    }
    search.best
}

/// Returns whether every path within the bound uses the same resource, so that no two are disjoint.
/// Branching finds that out only after it has tried all combinations of the other conflicts.
fn has_unavoidable_resource(finder: &mut PathFinder, excluded: &[Resource]) -> bool {
    let work_count = finder.work_count;
    let RunResult::Found(first) = finder.find_path(excluded) else { return true };
    let mut shared = finder.list_resources(&first);
    while let Some(resource) = shared.pop() {
        let RunResult::Found(other) = finder.find_path(&[excluded, &[resource]].concat()) else {
            return true;
        };
        let other_resources = finder.list_resources(&other);
        shared.retain(|resource| other_resources.contains(resource));
    }
    finder.work_count = work_count;
    false
}

impl<T, F: FnMut(&[Candidate]) -> Result<T, Rejection>> Search<'_, T, F> {
    fn pop_node(&mut self) -> Option<Node> {
        (self.queue.pop_front())
            .or_else(|| self.fallback_queue.pop_front().filter(|_| self.best.is_none()))
    }

    fn expand_node(&mut self, node: &[Vec<Resource>]) {
        let RunResult::Found(first) = self.finder.find_path(&node[0]) else { return };
        let Some(second_excluded) = node.get(1) else { return self.offer_paths(node, &[first]) };
        let first_resources = self.finder.list_resources(&first);
        // The detour around the first path may be too slow. The unconstrained second path then
        // shows which resource the first path has to avoid.
        for avoids_first in [true, false] {
            let second = if avoids_first {
                self.finder.find_detour(second_excluded, &first_resources)
            } else {
                self.finder.find_path(second_excluded)
            };
            let second = match second {
                RunResult::Found(second) => second,
                RunResult::Blocked(resource) => return self.queue_conflict(node, resource),
                RunResult::Unreachable => continue,
            };
            let mut resources = self.finder.list_resources(&second).into_iter();
            if let Some(shared) = resources.find(|resource| first_resources.contains(resource)) {
                return self.queue_conflict(node, shared);
            }
            self.offer_paths(node, &[first.clone(), second]);
            if self.is_balanced {
                break;
            }
        }
    }

    /// Queues the two children of `node` in which one path does without `resource`.
    fn queue_conflict(&mut self, node: &[Vec<Resource>], resource: Resource) {
        self.queue.extend([0, 1].map(|index| create_child(node, (index, resource))));
    }

    /// Evaluates `paths` if they cost less than the best so far, and queues the branches of a rejection.
    fn offer_paths(&mut self, node: &[Vec<Resource>], paths: &[Candidate]) {
        let score = paths.iter().map(|path| u128::from(path.cost).pow(2)).sum();
        if score < self.best_score {
            match (self.evaluate)(paths) {
                Ok(result) => (self.best, self.best_score) = (Some(result), score),
                Err(Rejection { preferred, fallbacks }) => {
                    let to_child = |branch| create_child(node, branch);
                    self.queue.extend(preferred.map(to_child));
                    return self.fallback_queue.extend(fallbacks.into_iter().map(to_child));
                }
            }
            self.is_balanced = paths[paths.len() - 1].cost * 2 <= paths[0].cost * 3;
        }
    }
}
