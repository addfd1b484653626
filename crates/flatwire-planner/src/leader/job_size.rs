//! Limits the opens in one job by their measured cost. A repair or trip waits for the running job,
//! and on full links a refusal costs many times as much as a grant.

use flatwire_model::NS_PER_MS;

pub(super) const MAX_JOB_OPEN_COUNT: usize = 512;
/// Keeps the search threads busy.
const MIN_JOB_OPEN_COUNT: usize = 32;
const TARGET_JOB_DURATION_NS: u64 = 25 * NS_PER_MS;

pub(super) struct JobSize {
    pub max_open_count: usize,
    start_ns: u64,
    task_count: usize,
}

impl JobSize {
    pub fn new() -> Self {
        Self { max_open_count: MAX_JOB_OPEN_COUNT, start_ns: 0, task_count: 0 }
    }

    pub fn start_job(&mut self, now_ns: u64, task_count: usize) {
        (self.start_ns, self.task_count) = (now_ns, task_count);
    }

    pub fn finish_job(&mut self, now_ns: u64) {
        // The duration of a smaller job is mostly its fixed cost.
        if self.task_count >= MIN_JOB_OPEN_COUNT {
            let task_ns = ((now_ns - self.start_ns) / self.task_count as u64).max(1);
            self.max_open_count = ((TARGET_JOB_DURATION_NS / task_ns) as usize)
                .clamp(MIN_JOB_OPEN_COUNT, MAX_JOB_OPEN_COUNT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn size_follows_the_cost_of_the_last_large_job() {
        let mut size = JobSize::new();
        for (task_count, duration_ms, expected) in
            [(512, 366, 34), (1, 0, 34), (34, 1_000, 32), (32, 0, 512)]
        {
            size.start_job(0, task_count);
            size.finish_job(duration_ms * NS_PER_MS);
            assert_eq!(size.max_open_count, expected);
        }
    }
}
