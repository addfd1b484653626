//! Variants that change every few seconds, and a histogram of each delay for each second.
#![allow(missing_docs, unreachable_pub, clippy::all)]
use std::io::Write;
use std::sync::LazyLock;

static VARIANTS: LazyLock<Vec<String>> = LazyLock::new(|| {
    std::env::var("FLATWIRE_EXPERIMENT").unwrap_or_default().split(',').map(str::to_owned).collect()
});

pub fn is_enabled(letter: char) -> bool {
    let second = crate::clock::read_wall_time_ns() / 1_000_000_000;
    VARIANTS[(second / 20) as usize % VARIANTS.len()].contains(letter)
}

pub struct Trace {
    file: Option<std::fs::File>,
    second: u64,
    counts: [[u32; 20]; 10],
    windows: std::collections::VecDeque<[u64; 10]>,
    current: [u64; 10],
    late_count: u32,
    episodes: Option<std::fs::File>,
}

impl Trace {
    pub fn new() -> Self {
        let file = std::env::var("FLATWIRE_TRACE").ok().map(|path| std::fs::File::create(path).unwrap());
        let episodes = std::env::var("FLATWIRE_EPISODES").ok().map(|path| std::fs::File::create(format!("{path}/{}", std::process::id())).unwrap());
        Self { windows: [[0; 10]; 3].into(), current: [0; 10], late_count: 0, episodes, file, second: 0, counts: [[0; 20]; 10] }
    }

    pub fn record(&mut self, channel: usize, time_ns: u64) {
        let time_us = time_ns / 1_000;
        self.current[channel] += time_us;
        self.counts[channel][(64 - time_us.leading_zeros() as usize).min(17)] += 1;
        self.counts[channel][18] += time_us.min(2_000) as u32;
        if time_us > 8_000 {
            self.counts[channel][19] = (crate::clock::read_wall_time_ns() / 1_000_000 % 1_000) as u32;
        }
    }

    pub fn flush(&mut self, is_late: bool) {
        let current = std::mem::take(&mut self.current);
        if self.late_count == 0 {
            self.windows.pop_front();
            self.windows.push_back(current);
        }
        if is_late {
            self.late_count += 1;
        } else if self.late_count > 0 && let Some(file) = &mut self.episodes {
            let windows: Vec<_> = self.windows.iter().map(|w| format!("o{} r{} c{} f{} s{}", w[0], w[1], w[3], w[9], w[7] + w[8])).collect();
            let _ = file.write_all(format!("{} n{} {}\n", crate::clock::read_wall_time_ns() / 1_000_000 % 100_000, self.late_count, windows.join("|")).as_bytes());
            self.late_count = 0;
        }
        let second = crate::clock::read_wall_time_ns() / 1_000_000_000;
        if second != self.second && let Some(file) = &mut self.file {
            self.counts[9][19] = self.second as u32;
            let bytes: Vec<u8> = self.counts.iter().flatten().flat_map(|count| count.to_le_bytes()).collect();
            let _ = file.write_all(&bytes);
            (self.second, self.counts) = (second, [[0; 20]; 10]);
        }
    }
}
