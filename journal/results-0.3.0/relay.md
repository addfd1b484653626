# Relay performance

Results as published with release 0.3.0, which "today" and "current" mean here. [Newer figures](../../docs/performance.md) replace them.

Hardware: virtual machines with 32 AMD EPYC cores on shared hosts.

## Cell rate and schedule

```sh
cargo install boringtun-cli    # optional; 0.7.1 here
flatwire bench relay --json    # as root; needs iproute2 and ethtool
flatwire bench relay --accuracy-only --standby --duration-s 15
flatwire bench relay --accuracy-only --period-us 250 --duration-s 2
```

One pacer on one core exchanges 512-byte cells with 8 neighbors over veth links. The kernel splits each
batch into separate packets in software, and GRO is on. "Full" cells carry 160-byte transit records in the
whole guaranteed share. Rates are for each direction. A rate counts as sustained if, in one of two 1 s
attempts, at most 1% of the cells are late and at most 1% of the cells or records are missing.

On an otherwise idle machine, one run sustained **341,000 cells a second**. That meets the required 200,000, but not the goal of 1,000,000.
The kernel's send path alone takes about 1 µs a cell on veth.

The next table gives each run on such a machine. Empty and full seconds alternate on one relay. Lateness is read at the start
of the send call, and includes the noise.

| Cells a second | Empty cells over 1 ms late, per million | Full cells | Largest lateness, ms | Goal: under 10 |
|---|---|---|---|---|
| 200,000 with the standby thread, 15 s of each load | 215; 90 | 108; 0 | 1.4; 1.6 | **not met** |
| 200,000 without it, 8 s | 0 | 0 | 0.5 | met in this run |
| 224,000 with 250 µs periods, 2 s | 0; 18,963 | 104,732; 95,119 | 5.7; 5.3 | **not sustained** |

A timer probe on another core was never over 0.3 ms late. It cannot see the short slowdowns of the measured core that cause most late cells
([journal](../late-cells.md)). With the default period of 1,080 µs, full cells were not late more often than empty ones. With 250 µs, lateness reveals the load.

| CPU at 200,000 cells a second, % | Receive | Fill and seal | Send | Spin | Total | Of which softirq |
|---|---|---|---|---|---|---|
| Empty | 10 | 5 | 23 | 62 | 100 | 3 |
| Full | 13 | 7 | 23 | 57 | 100 | 3 |

On veth a sender's core runs the receiver's softirq, so the measured core pays for its neighbors' receive
softirq in place of its own. With fewer than 12 cores the neighbors share cores, and may limit the result.

### Against release 0.2.0 and boringtun

**No gain over 0.2.0 is shown.** The table gives three runs of each version in alternation, on 12 cores of a machine that also ran other work. The current version was
built without link-time optimization, and 0.2.0 with it. Lateness is counted over 5 s of each load.

| Figure | Current | 0.2.0 | Target |
|---|---|---|---|
| Most cells a second | 341,000; 356,000; 289,000 | 400,000; 304,000; 393,000 | 200,000; the goal of 1,000,000 is **not met** |
| Ratio to `boringtun-cli` | 4.1; 4.9; 3.4 | 4.3; 3.6; 5.6 | 2 |
| Empty cells over 1 ms late at 200,000 a second, per million | 108; 0; 512 | 189; 0; 0 | 10: **not met** |
| The same, full cells | 0; 19,702; 0 | 0; 0; 0 | 10: **not met** |

## Trip latency and memory

```sh
python3 testbed/flatwire-bench/trip_latency.py target/release/flatwire        # planned schedules
python3 testbed/flatwire-bench/trip_latency.py target/release/flatwire 250    # one cell every 250 µs
```

Twelve relay processes form a ring of gigabit links. Trips cross 8 hops with 8 ms of propagation, beside 3,000
alarm flows, and a relay on their second route crashes. Latency is measured between client applications, and
includes about 1 ms that the link emulator adds. The table gives each of three runs of release 0.2.0 on an otherwise idle machine.

| Figure | Planned schedules | One cell every 250 µs | Target |
|---|---|---|---|
| Median above propagation, ms | 3.31; 3.16; 3.10 | **7.22**; 3.60; 3.48 | 4 |
| p99.99 above propagation, ms | **11.2**; 4.5; 4.6 | **30.9**; 7.3; 5.6 | 10 |
| Missed trips, of 12,800 | 0; 0; 0 | **531**; 0; 0 | 0 |
| Timer probe ticks over 1 ms late, of 556,000 | 1,925; 0; 6 | 70,510; 407; 7 | |
| Captured cells over 1 ms off schedule | 475; 0; 0 of 352,000 | 29,409; 133; 6 of 128,000 | |
| Of those, without a matching probe stall | **2**; 0; 0 | 0; **48**; **6** | 0 |
| Largest relay, with 3,040 flows, MiB | 24; 25; 24 | 24; 24; 24 | 64 |

The latency targets are met in the two runs in which the host kept time. In the first run the virtual machine's
cores waited 73 s in all for the host, as the probe shows.

A hop adds about half a period plus 0.1 to 0.3 ms. Here `flatwire plan` gives the trips' links short periods.
It chooses up to 2 ms where load and deadlines allow, and such routes have a higher median.
[Client API](api.md) gives the memory of a relay whose flows open and close quickly.
