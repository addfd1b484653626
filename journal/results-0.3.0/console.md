# Console performance

Results as published with release 0.3.0, which "today" and "current" mean here. [Newer figures](../../docs/performance.md) replace them.

These figures come from a mock overlay of 1,000 relays and 100,000 flows. They are counts and virtual time,
so they do not depend on the hardware. The console has not run against 1,000 real relays.

```sh
cargo test -p flatwire-console large_grid -- --nocapture  # the polling cycle
cargo run -p flatwire-console --example synthetic_grid    # serves /metrics at the URL that it prints
```

| Figure | Result |
|---|---|
| First polling cycle over all relays, at the default `--max-rate-kbps` | 60 to 70 s |
| One scrape | About 75,000 series, 5.6 MB |
