//! The capacity benchmark, with the admission schemes that it compares against.

mod edf;
mod fifo;
mod instance;
mod links;
mod report;
#[cfg(test)]
mod simulation;
mod upper_bound;
mod wfq;

use flatwire_model::{NS_PER_US, Route};
use flatwire_scenario::generate::{GenerateError, Shape};
use rayon::prelude::*;

use self::edf::Experiment;
pub use self::instance::CoverModel;
use self::instance::Instance;
pub use self::report::{CapacityReport, GridResult, Ratios, Scheme};
use self::wfq::{WfqFeatures, count_wfq_flows};

/// The least slot payloads among which flatwire takes its best, as the baselines do with cell sizes.
const MIN_SLOT_SIZES: [u64; 2] = [400, 800];
const HEADER_SAVING_BYTES: u32 = 8;
const ALLOWANCE_SAVING_NS: u64 = 500 * NS_PER_US;

/// The grids and schemes to measure.
#[derive(Clone, Debug)]
pub struct CapacityOptions {
    /// The size of each grid.
    pub relay_count: usize,
    /// Each seed generates one grid.
    pub seeds: std::ops::Range<u64>,
    /// The mean cover of one direction of a leased link.
    pub mean_leased_bps: u64,
    /// The schemes to run on each grid.
    pub schemes: Vec<Scheme>,
}

/// Counts the flows that each scheme admits on each grid, under each cover model.
pub fn measure_capacity(options: &CapacityOptions) -> Result<CapacityReport, GenerateError> {
    let measure_grid = |(seed, cover_model)| {
        let shape = if cover_model == CoverModel::Rings { Shape::Rings } else { Shape::Mesh };
        let mut instance = Instance::generate(options.relay_count, shape, seed)?;
        instance.assign_cover(cover_model, options.mean_leased_bps, seed);
        let count = |&scheme: &Scheme| (scheme, count_admitted_flows(&instance, scheme));
        Ok(GridResult {
            seed,
            cover_model,
            leased_bps: instance.sum_leased_bps(),
            offered: instance.requests.len(),
            admitted: options.schemes.par_iter().map(count).collect(),
        })
    };
    let models = [CoverModel::Uneven, CoverModel::Sized, CoverModel::Rings];
    let cases =
        Vec::from_iter(options.seeds.clone().flat_map(|seed| models.map(|model| (seed, model))));
    let grids: Result<Vec<_>, GenerateError> = cases.into_par_iter().map(measure_grid).collect();
    Ok(CapacityReport::new(grids?))
}

fn count_admitted_flows(instance: &Instance, scheme: Scheme) -> usize {
    let count_wfq = |has_packing, has_route_choice| {
        count_wfq_flows(instance, WfqFeatures { has_packing, has_route_choice })
    };
    let count_edf = |count: fn(&Experiment) -> usize| {
        let run = |bytes| count(&Experiment::new(instance, instance.create_packed_network(bytes)));
        MIN_SLOT_SIZES.into_par_iter().map(run).max().unwrap_or_default()
    };
    match scheme {
        Scheme::FifoWithUniformCaps => fifo::count_uniform_fifo_flows(instance),
        Scheme::Fifo => fifo::count_fifo_flows(instance),
        Scheme::Wfq => count_wfq(false, false),
        Scheme::WfqWithPacking => count_wfq(true, false),
        // Under overload, detours can cost more flows than they admit.
        Scheme::WfqWithPackingAndRouteChoice => count_wfq(true, true).max(count_wfq(true, false)),
        Scheme::Flatwire => count_edf(|run| run.count_flows(|_, _| {})),
        Scheme::Planned => instance.count_planned_flows(),
        Scheme::Yardstick => count_edf(|run| run.count_yardstick_flows()),
        Scheme::LpBound => upper_bound::compute_lp_bound(instance),
        Scheme::FastestRoutesEqualBudgets => count_edf(|run| run.count_flows_with_equal_budgets()),
        Scheme::FastestRoutesFittedBudgets => {
            count_edf(|run| run.count_flows_without_route_choice())
        }
        Scheme::ShorterHeaders => count_edf(|run| {
            run.count_flows(|_, spec| spec.max_message_bytes -= HEADER_SAVING_BYTES)
        }),
        Scheme::TighterAllowances => count_edf(|run| {
            run.count_flows(|request, spec| {
                let routes = &request.candidates[0].routes;
                let hop_count = routes.iter().flat_map(Route::iter_hops).count();
                spec.deadline_ns += ALLOWANCE_SAVING_NS * hop_count as u64 / routes.len() as u64;
            })
        }),
        Scheme::MovedFlows => count_edf(|run| run.count_flows_with_moves()),
        Scheme::SharedReservations => count_edf(|run| run.count_flows_with_shared_reservations()),
    }
}

/// The factor by which a link's utilization raises its price.
fn compute_scarcity(utilization: f64) -> f64 {
    (8.0 * utilization).exp()
}
