//! The CPU quota of the process's control groups.

use std::fs::read_to_string;
use std::path::Path;

/// The CPU time that the threads of normal priority may use together in each period. The kernel then stops all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CpuQuota {
    /// The CPU time in each period.
    pub quota_ns: u64,
    /// The length of a period.
    pub period_ns: u64,
}

/// Returns the lowest quota of the process's control group and its visible ancestors.
pub fn read_cpu_quota() -> Option<CpuQuota> {
    find_lowest_quota(&read_to_string("/proc/self/cgroup").ok()?, Path::new("/sys/fs/cgroup"))
}

/// `memberships` has the format of `/proc/self/cgroup`.
fn find_lowest_quota(memberships: &str, mount_directory: &Path) -> Option<CpuQuota> {
    let read_membership = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        let (root, file_names): (_, &[&str]) = if controllers.is_empty() {
            (mount_directory.to_owned(), &["cpu.max"])
        } else {
            controllers.split(',').find(|&name| name == "cpu")?;
            (mount_directory.join("cpu"), &["cpu.cfs_quota_us", "cpu.cfs_period_us"])
        };
        let groups = Path::new(group.trim_start_matches('/')).ancestors();
        Some(Vec::from_iter(groups.filter_map(|group| read_quota(&root.join(group), file_names))))
    };
    let quotas = memberships.lines().filter_map(read_membership).flatten();
    quotas.min_by_key(|quota| u128::from(quota.quota_ns) * 1_000_000 / u128::from(quota.period_ns))
}

/// Reads the quota and the period, in microseconds. A group without a quota has `max` or `-1`.
fn read_quota(directory: &Path, file_names: &[&str]) -> Option<CpuQuota> {
    let texts = file_names.iter().map(|name| read_to_string(directory.join(name)).ok());
    let text = texts.collect::<Option<String>>()?;
    let mut values_ns = text.split_whitespace().map(|word| Some(word.parse::<u64>().ok()? * 1_000));
    Some(CpuQuota { quota_ns: values_ns.next()??, period_ns: values_ns.next()?? })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lowest_quota_among_the_ancestors_counts_in_both_versions() {
        let directory = tempfile::tempdir().unwrap();
        for (path, text) in [
            ("slice/cpu.max", "50000 100000\n"),
            ("slice/unit/cpu.max", "40000 50000\n"),
            ("unlimited/cpu.max", "max 100000\n"),
            ("cpu/cpu.cfs_quota_us", "150000\n"),
            ("cpu/cpu.cfs_period_us", "100000\n"),
            ("cpu/unit/cpu.cfs_quota_us", "-1\n"),
            ("cpu/unit/cpu.cfs_period_us", "100000\n"),
        ] {
            let path = directory.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        for (memberships, expected_ns) in [
            ("0::/slice/unit\n", Some(50_000_000)),
            ("0::/unlimited\n", None),
            ("3:cpuset:/slice\n0::/\n", None),
            ("2:cpu,cpuacct:/unit\n0::/\n", Some(150_000_000)),
            // A container sees its own group at the root of the mount.
            ("1:cpu:/docker/1234\n", Some(150_000_000)),
        ] {
            let quota = find_lowest_quota(memberships, directory.path());
            assert_eq!(quota.map(|quota| quota.quota_ns), expected_ns, "{memberships}");
        }
    }
}
