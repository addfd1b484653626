//! Keeping interrupts, whose rate follows the load, away from a real-time thread.

use std::cmp::Reverse;
use std::collections::BTreeMap;

/// Orders `cpus` so that the last has handled the fewest device interrupts. Ties keep their order.
pub fn sort_quietest_last(cpus: &mut [usize]) {
    let table = std::fs::read_to_string("/proc/interrupts").unwrap_or_default();
    let counts = count_device_interrupts(&table);
    cpus.sort_by_key(|cpu| Reverse(counts.get(cpu)));
}

/// Sums the numbered rows of `/proc/interrupts` by CPU.
fn count_device_interrupts(table: &str) -> BTreeMap<usize, u64> {
    let mut rows = table.lines().map(str::split_whitespace);
    let header = rows.next().into_iter().flatten();
    let cpus: Vec<usize> =
        header.filter_map(|name| name.strip_prefix("CPU")?.parse().ok()).collect();
    let mut counts = BTreeMap::new();
    for mut row in rows {
        if row.next().is_some_and(|label| label.starts_with(|first: char| first.is_ascii_digit())) {
            for (cpu, field) in cpus.iter().zip(row) {
                *counts.entry(*cpu).or_default() += field.parse::<u64>().unwrap_or(0);
            }
        }
    }
    counts
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_device_rows_are_counted() {
        let table =
            "  CPU0 CPU2\n 31: 5 0 virtio0\n 36: 1 70 virtio1\nLOC: 900 900 timer\nERR: 3\n";
        assert_eq!(super::count_device_interrupts(table), [(0, 6), (2, 70)].into());
    }
}
