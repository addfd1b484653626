# Admission throughput and latency

## Limits

A grant is about four round trips: submit and result, the `Book` commit, the egress install, the
`Activate` commit. With 2 ms links, 1 ms slots and one or two hops that is about 30 ms plus two disk
syncs. Throughput is limited by the leader's service task and the state machine, which share one lock.

## What was tried

Figures marked *busy* come from single runs on a machine that was also compiling. They chose the next
step and are not results.

| Step | Grants a second | p50 / p99 at 2,000 a second |
|---|---|---|
| First version (*busy*) | 13,600 | 93 / 123 ms |
| Pipelined replication, 32 spaced batches in flight instead of 8 (*busy*) | 15,100 | – / 91 ms |
| One search thread instead of several (*busy*) | 19,400 | 49 / 71 ms |
| 512 opens per search job instead of 128 (*busy*, two runs) | 18,900 and 22,200 | 75 / 99 and 50 / 64 ms |

Pipelining by itself, on an idle 32-core machine, three alternating runs each (commit 512528b, with
`PIPELINE_DEPTH` edited):

| Depth | Grants a second | p50 | p99 | p50 with a leader crash |
|---|---|---|---|---|
| 1 | 26,900–29,300 | 50–52 ms | 65–68 ms | 70–72 ms |
| 16 | 31,700–33,400 | 43–44 ms | 60–76 ms | 55–56 ms |

It gains 14% in rate and 8 ms at the median, and nothing measurable at p99. The busy runs had suggested
that it halved the latency; most of that was noise. Its cost is more, smaller messages between planners,
and a reordering step at the follower, since the transport delivers messages out of order after a loss.

The first profile showed no hot function, only task switches. The search threads spent most of their
samples in the scheduler and in work stealing: with 16 links a search costs less than a wake-up.
Networks under 64 links are now searched serially. That threshold is a guess between the sizes of the
benchmark and of a real grid; the gain of parallel search at 400 relays has not been measured.

Fewer runtime threads saved no CPU (*busy*). Offered 2,000 setups a second, the three planners together took
0.58, 0.59 and 0.59 cores with 4, 2 and 1 threads, and 0.67 with 2 threads and four times the batch spacing.
Neither change was kept then; the wider spacing [was adopted later](setup-pauses.md), for fewer syncs.

## Decisions

- **`Activate` is committed before the answer.** Answering after the egress install would save a round
  trip. But a new leader could then not tell a granted flow from one that is stuck, so it could never
  abort either, and an abort could not free capacity at once. Release 0.5.0 [commits it with `Book`](setup-latency.md#steps).
- **Refusals wait for a commit.** A partitioned leader sees every link down. Its refusal could reach a
  client whose retry the real leader had already booked, which would leak the flow.
- **An accepted open has no time limit.** One would refuse everything queued during a host stall.
  [New opens are refused](setup-overload.md) when the estimated delay is too long.
- **Instructions are derived from the ledger when they are sent.** Retries, leader changes and relay
  restarts then share one code path.
- **No `--cfg tokio_unstable`.** The randomness that openraft's seeded runtime leaves is the shard on
  which tokio's watch channel parks a waiter. `raft/watch.rs` replaces that wake-up, and a test compares
  the datagram traces of two runs with one seed.
