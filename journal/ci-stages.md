# Running CI in stages

## Problem

`.ci/run` took 31 minutes on 32 cores, against a limit of 15. It ran 16 steps one after another, and most used a few cores:
the linters took 3 minutes, `cargo test` 6.5, and the suites the rest.

## Where the time went

Each suite was split into a phase that installs and builds, and one that runs. These are the second phases, on a 32-core host whose load
average was 40 to 100 from other builds.

| Suite | Seconds |
|---|---|
| simulation (one test of 220 s) | 247 |
| promises, one plan at a time; both at once, beside lab | 173; 132 |
| gateway, beside deployment | 89 |
| console, python-client, packaging | 73, 69, 69 |
| deployment, lab, admission-oracle | 57, 46, 44 |
| services, relay-bench | 20, 5 |

That is 15 minutes, so about 6 went to builds and installations that waited for each other: the release build, a second one for
`cargo install --git`, the fuzz targets, the Python extension twice, a Debian root and seven virtual environments.

## Design

| Stage | Why its jobs can share the host |
|---|---|
| All builds, the linters and the fuzzers | Nothing depends on timing. Clippy and pip have target directories of their own, because Cargo locks one. |
| `cargo test`, and six suites | They assert only what holds under any stall. The long simulator test hides behind `cargo test`. |
| Gateway and deployment; then promises and lab; then the relay benchmark | They depend on timing, so no build or simulation runs beside them. |

A host with fewer than 16 cores runs one job at a time.

## Rejected

| Option | Why not |
|---|---|
| `cargo nextest` | CI must run the README's command. |
| `cargo install` from the release target directory | It would no longer show that a fresh clone builds. |
| Starting `cargo test` during the other builds | It would save about a minute, but its clusters would compete with five compilers. |
| Fewer trips in the long simulator test | The million is the claim. |
