//! The results of the capacity benchmark.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::capacity::instance::CoverModel;

/// A way to admit flows, or a limit on all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Scheme {
    /// FIFO queues, with the same delay cap on every link.
    FifoWithUniformCaps,
    /// With a delay cap fitted to each link's offered load.
    Fifo,
    /// Weighted fair queueing.
    Wfq,
    /// Weighted fair queueing, with several records in a cell.
    WfqWithPacking,
    /// The same, with a choice among routes.
    WfqWithPackingAndRouteChoice,
    /// Deadline scheduling on the fastest routes, with the same budget at every hop.
    FastestRoutesEqualBudgets,
    /// Deadline scheduling on the fastest routes, with budgets fitted to each hop.
    FastestRoutesFittedBudgets,
    /// The production search and ledger.
    Flatwire,
    /// As if each record were 8 bytes shorter.
    ShorterHeaders,
    /// As if each hop's fixed allowances were 0.5 ms shorter.
    TighterAllowances,
    /// As if admitted flows could be moved to other routes.
    MovedFlows,
    /// As if flows could share reservations.
    SharedReservations,
    /// Standing circuits from the offline optimizer.
    Planned,
    /// The same arrival order with the whole budget at every hop.
    Yardstick,
    /// The upper bound from a linear program.
    LpBound,
}

impl Scheme {
    /// The production scheme, the baselines and the limits.
    pub const COMPARISONS: [Self; 8] = [
        Self::FifoWithUniformCaps,
        Self::Fifo,
        Self::Wfq,
        Self::WfqWithPackingAndRouteChoice,
        Self::Flatwire,
        Self::Planned,
        Self::Yardstick,
        Self::LpBound,
    ];
    /// The variations that isolate one design choice each.
    pub const VARIATIONS: [Self; 7] = [
        Self::WfqWithPacking,
        Self::FastestRoutesEqualBudgets,
        Self::FastestRoutesFittedBudgets,
        Self::ShorterHeaders,
        Self::TighterAllowances,
        Self::MovedFlows,
        Self::SharedReservations,
    ];
}

/// Counts of protected 40 ms flows on one grid.
#[derive(Clone, Debug, Serialize)]
pub struct GridResult {
    /// The seed of the grid.
    pub seed: u64,
    /// How its schedules were chosen.
    pub cover_model: CoverModel,
    /// The total capacity of its leased lines.
    pub leased_bps: u64,
    /// The flows that were requested.
    pub offered: usize,
    /// The flows that each scheme admitted.
    pub admitted: BTreeMap<Scheme, usize>,
}

/// Flows admitted by flatwire, divided by those of other schemes, each summed over grids.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Ratios {
    /// Against [`Scheme::Fifo`].
    pub ratio_to_fifo: f64,
    /// Against [`Scheme::FifoWithUniformCaps`].
    pub ratio_to_fifo_with_uniform_caps: f64,
    /// Against [`Scheme::Wfq`].
    pub ratio_to_wfq: f64,
    /// Against [`Scheme::WfqWithPackingAndRouteChoice`].
    pub ratio_to_wfq_with_packing_and_route_choice: f64,
    /// Against [`Scheme::Yardstick`].
    pub ratio_to_yardstick: f64,
    /// Against [`Scheme::LpBound`].
    pub ratio_to_lp_bound: f64,
    /// The same for standing circuits, where the other ratios are for online admission.
    pub planned_ratio_to_lp_bound: f64,
}

/// The whole result. It displays as a table of means.
#[derive(Clone, Debug, Serialize)]
pub struct CapacityReport {
    /// Over the uneven and the sized grids.
    #[serde(flatten)]
    pub overall: Ratios,
    /// Over the grids with uneven cover.
    pub uneven: Ratios,
    /// Over the grids whose cover is sized for the load.
    pub sized: Ratios,
    /// Over the grids of rings with spurs.
    pub rings: Ratios,
    /// The counts behind the ratios.
    pub grids: Vec<GridResult>,
}

/// Returns the mean of `get_count` over the grids of `model`, or over all meshes for `None`.
fn compute_mean(
    grids: &[GridResult],
    model: Option<CoverModel>,
    get_count: impl Fn(&GridResult) -> Option<&usize>,
) -> f64 {
    let selected = grids.iter().filter(|grid| {
        model.map_or(grid.cover_model != CoverModel::Rings, |model| grid.cover_model == model)
    });
    selected.clone().filter_map(get_count).sum::<usize>() as f64 / selected.count() as f64
}

const MODELS: [Option<CoverModel>; 4] =
    [Some(CoverModel::Uneven), Some(CoverModel::Sized), None, Some(CoverModel::Rings)];

fn compute_ratio(grids: &[GridResult], model: Option<CoverModel>, scheme: Scheme) -> f64 {
    let [own, other] = [Scheme::Flatwire, scheme]
        .map(|scheme| compute_mean(grids, model, |grid| grid.admitted.get(&scheme)));
    own / other
}

impl CapacityReport {
    pub(crate) fn new(grids: Vec<GridResult>) -> Self {
        let [uneven, sized, overall, rings] = MODELS.map(|model| {
            let compute = |scheme| compute_ratio(&grids, model, scheme);
            Ratios {
                ratio_to_fifo: compute(Scheme::Fifo),
                ratio_to_fifo_with_uniform_caps: compute(Scheme::FifoWithUniformCaps),
                ratio_to_wfq: compute(Scheme::Wfq),
                ratio_to_wfq_with_packing_and_route_choice: compute(
                    Scheme::WfqWithPackingAndRouteChoice,
                ),
                ratio_to_yardstick: compute(Scheme::Yardstick),
                ratio_to_lp_bound: compute(Scheme::LpBound),
                planned_ratio_to_lp_bound: compute(Scheme::LpBound) / compute(Scheme::Planned),
            }
        });
        Self { overall, uneven, sized, rings, grids }
    }
}

impl fmt::Display for CapacityReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let offered = compute_mean(&self.grids, None, |grid| Some(&grid.offered));
        writeln!(
            formatter,
            "Mean flows admitted of {offered:.0} offered (flatwire's ratio to it)"
        )?;
        writeln!(
            formatter,
            "{:30}{:>15}{:>15}{:>15}{:>15}",
            "cover", "uneven", "sized", "both", "rings"
        )?;
        for scheme in self.grids.iter().take(1).flat_map(|grid| grid.admitted.keys()) {
            write!(formatter, "{:30}", format!("{scheme:?}"))?;
            for model in MODELS {
                let mean = compute_mean(&self.grids, model, |grid| grid.admitted.get(scheme));
                write!(
                    formatter,
                    "{mean:8.0} ({:.2})",
                    compute_ratio(&self.grids, model, *scheme)
                )?;
            }
            writeln!(formatter)?;
        }
        Ok(())
    }
}
