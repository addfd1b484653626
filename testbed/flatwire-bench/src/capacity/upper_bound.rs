//! The LP bound: the most flows that any scheduler, in any order, admits on the candidate routes.
//!
//! On every link, the bursts of all flows with at most a given slack must fit into that time. The
//! value of any dual solution of this packing LP bounds its optimum, so the dual is minimized by
//! multiplicative updates and no LP solver is needed.

use flatwire_model::{Leg, NS_PER_MS};

use crate::capacity::instance::{Instance, Request};
use crate::capacity::links::CellLinks;

/// Window lengths of 1 ms, 2 ms and so on are checked.
const WINDOW_COUNT: usize = 40;
const ITERATION_COUNT: usize = 400;

/// The cells that a route pair puts on each link, after the index of its shortest constraint.
type Column = Vec<(usize, f64)>;

pub(crate) fn compute_lp_bound(instance: &Instance) -> usize {
    let links = CellLinks::new(instance, 1_400, true);
    let create_columns = |request: &Request| {
        request.candidates.iter().map(|leg| create_column(&links, request, leg)).collect()
    };
    let columns: Vec<Vec<Column>> = instance.requests.iter().map(create_columns).collect();
    let supplies: Vec<f64> = (links.cell_rates.iter())
        .flat_map(|rate| (1..=WINDOW_COUNT).map(move |window_ms| rate * window_ms as f64 * 1e6))
        .collect();
    minimize_dual(&columns, &supplies) as usize
}

fn create_column(links: &CellLinks, request: &Request, leg: &Leg) -> Column {
    let cell_count = request.traffic.count_records(0) as f64 * links.count_message_cells(request);
    let mut column = Vec::new();
    for route in &leg.routes {
        let window_index =
            (links.fixed_delays.compute_slack_ns(request, route) / NS_PER_MS) as usize;
        let indices =
            route.iter_hops().map(|hop| hop.direction.to_index() * WINDOW_COUNT + window_index);
        column.extend(indices.map(|index| (index, cell_count)));
    }
    column
}

fn minimize_dual(columns: &[Vec<Column>], supplies: &[f64]) -> f64 {
    let mut prices = vec![0.01; supplies.len()];
    let mut least_value = columns.len() as f64;
    for iteration in 0..ITERATION_COUNT {
        let mut suffix_prices = prices.clone();
        for link in suffix_prices.chunks_mut(WINDOW_COUNT) {
            (1..WINDOW_COUNT).rev().for_each(|index| link[index - 1] += link[index]);
        }
        let mut value: f64 =
            prices.iter().zip(supplies).map(|(price, supply)| price * supply).sum();
        let mut demands = vec![0.0; supplies.len()];
        for options in columns {
            let costs = options.iter().map(|column| {
                (
                    column.iter().map(|&(index, cells)| cells * suffix_prices[index]).sum::<f64>(),
                    column,
                )
            });
            let cheapest = costs.min_by(|left, right| left.0.total_cmp(&right.0));
            if let Some((cost, column)) = cheapest.filter(|&(cost, _)| cost < 1.0) {
                value += 1.0 - cost;
                column.iter().for_each(|&(index, cells)| demands[index] += cells);
            }
        }
        least_value = least_value.min(value);
        for link in demands.chunks_mut(WINDOW_COUNT) {
            (1..WINDOW_COUNT).for_each(|index| link[index] += link[index - 1]);
        }
        let step = 1.0 / (1.0 + iteration as f64 / 40.0);
        for (price, (demand, supply)) in prices.iter_mut().zip(demands.iter().zip(supplies)) {
            *price *= (step * (demand / supply - 1.0).min(1.0)).exp();
        }
    }
    least_value
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dual_converges_to_a_known_optimum_from_above() {
        // Ten cells fit into 10 ms: four one-cell flows and three of the two-cell flows.
        let supplies = Vec::from_iter((1..=WINDOW_COUNT).map(|window_ms| window_ms as f64));
        let columns = [vec![vec![vec![(9, 1.0)]]; 4], vec![vec![vec![(9, 2.0)]]; 20]].concat();
        let value = minimize_dual(&columns, &supplies);
        assert!((7.0..7.2).contains(&value), "{value}");
    }
}
