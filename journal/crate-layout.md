# Separating the product from its test equipment

## Problem

The services ran the same executable as the lab. It contained the simulator, the benchmarks, a hidden option that made the relay's
clock drift, and replacements of `clock_gettime`, `recvmsg` and `recvmmsg`. The 32 crates lay side by side, and their manifests showed
four dependencies in the wrong direction: relay to client, console to relay, and setup and gateway to scenario, and so to audit.

## A second executable

| Option | Result |
|---|---|
| A Cargo feature for the lab | Rejected without a trial. `cargo run -- demo` needs it on, so the default build would be the wrong one to ship, and the package would need two builds. |
| A package of its own for the daemon | Rejected without a trial. `cargo install --git URL flatwire` would leave the daemon out, and the command line's tests could not name its executable. |
| A library, `flatwire-daemon`, and a second binary in the package `flatwire` | Chosen. rustc links only the crates that a binary names. |

The chosen way rests on the linker, so `daemon_executable.rs` searches `flatwired` for the names of testbed crates. It first finds
each of those names in `flatwire`, which shows that the search works. `layers.rs` checks the manifests.

Drift used to be state in `RelayClock`, read on every call in the pacer. The lab already replaced `clock_gettime` to step the wall
clock, so the drift moved there, on `CLOCK_MONOTONIC_RAW`, and the product has no hook left. The lab's relays therefore run in
`flatwire`. The deployment and services suites run `flatwired`.

## Layers

Four groups were planned. `sys`, `text`, `config` and `inventory` fit none: they do I/O, and the clients or daemons need them. They
became `crates/io`. The API is two crates, because the management types pull in the whole relay core, which the client libraries and the
Python wheel do not need.

## What stayed

- The console's limiter charges bytes after the fact, and the GOOSE scheduler needs fractional levels under a changing contract. Neither
  fits `TokenBucket`. The audit keeps its own bucket, since it must import nothing that it checks, and the load driver tests
  conformance before it knows whether to take a token.
- One error is still matched by its text: the HTTP/2 library turns a TLS alert into a string before the client sees it.
- The fields of an enum's variants are exempt from `missing_docs`, enum by enum, since the variant's comment explains them together.
