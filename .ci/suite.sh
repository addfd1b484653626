# Shared by the suites. Each defines prepare_suite, which installs and builds, and run_suite, and
# then calls dispatch_suite with its arguments.
set -euo pipefail

# Holds what prepare_suite leaves for run_suite.
suite_directory=$PWD/target/ci/$(basename "$0" .sh)

# Succeeds if the host has the cores for several jobs at once.
allows_parallel_jobs() {
    (($(nproc) >= 16))
}

# Prints a command prefix that selects the cores from eighth $1 up to eighth $2, if jobs run side by side.
select_cores() {
    allows_parallel_jobs || return 0
    python3 -c '
import os, sys
cores = sorted(os.sched_getaffinity(0))
start, end = (int(eighth) * len(cores) // 8 for eighth in sys.argv[1:])
print("taskset --cpu-list", ",".join(map(str, cores[start:end])))' "$1" "$2"
}

# Installs the Debian packages that are missing. Suites may call it at the same time.
install_packages() {
    local package missing_packages=()
    for package in "$@"; do
        [[ $(dpkg-query -Wf '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] || missing_packages+=("$package")
    done
    ((${#missing_packages[@]} > 0)) || return 0
    flock /run/lock/flatwire-ci-apt sh -c \
        'apt-get update -qq && apt-get install -qq -y --no-install-recommends "$@" >/dev/null' sh "${missing_packages[@]}"
}

# Installs Python packages into $suite_directory/venv.
create_environment() {
    python3 -m venv "$suite_directory/venv"
    "$suite_directory/venv/bin/pip" install --quiet --disable-pip-version-check "$@"
}

# `--prepare` and `--run` select one phase; otherwise both run. Other arguments go to run_suite.
dispatch_suite() {
    local phase=both
    [[ ${1-} != --prepare && ${1-} != --run ]] || { phase=$1 && shift; }
    if [[ $phase != --run ]]; then
        mkdir -p "$suite_directory"
        prepare_suite
    fi
    [[ $phase == --prepare ]] || run_suite "$@"
}
