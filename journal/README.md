# Journal

Each file records one design decision or investigation: the problem, the options with their numbers, and what failed. A file
describes the code as it was then. [`docs/`](../docs) describes the product, and has the [current figures](../docs/performance.md).
[`bugs/`](bugs) has a file for each bug: how it showed, its cause, its fix and its test.

## Delay bound, admission and planning

| File | Subject |
|---|---|
| [ages-without-serialization-credit.md](ages-without-serialization-credit.md) | Why no age is credited with serialization, and what that costs the bound |
| [claims.md](claims.md) | A flow's claim on the capacity that a fault takes from it |
| [replanning-and-time.md](replanning-and-time.md) | Replanning large networks, planning time, and the cover that remains |
| [plans-for-hosts.md](plans-for-hosts.md) | Choosing periods and routes for the hosts' CPU time |
| [admission-test.md](admission-test.md) | The test that decides whether a link has room for a flow |
| [bound-without-double-counting.md](bound-without-double-counting.md) | Eight slow or jittery hops in 40 ms; clocks and link supervision |
| [relay-processing-time.md](relay-processing-time.md) | Booking a relay's CPU time, and what a message costs |
| [route-search.md](route-search.md) | Finding and repairing disjoint routes under a deadline |
| [capacity.md](capacity.md) | Flows per leased megabit against FIFO, WFQ and the LP bound |
| [choosing-schedules.md](choosing-schedules.md) | Sizing each link's cover for a forecast |
| [standing-plan.md](standing-plan.md) | Solving routes, budgets and schedules of standing flows together |
| [planning-once.md](planning-once.md) | One solve with the trips first, the hosts' limits, and less cover |
| [standing-circuits.md](standing-circuits.md) | Running flows without a planner, safely with old disks |
| [client-homes.md](client-homes.md) | Keeping flows at the homes that their clients reach |

## Links, pacer and leaks

| File | Subject |
|---|---|
| [hop-cost.md](hop-cost.md) | What a hop costs on small hosts, and plans that spare the busiest interfaces |
| [client-host-load.md](client-host-load.md) | Which of a client host's packets, bytes and wake-ups cost time; the regression of 0.12.0 |
| [last-4-ms.md](last-4-ms.md) | Overstated ages, spare copies, measured least latencies, and the read after a stall |
| [constant-frames.md](constant-frames.md) | Sizing a proxy's frames from its circuits |
| [leaks-with-bursts.md](leaks-with-bursts.md) | The leak tests with bursts, on one core and with a gateway |
| [client-hops.md](client-hops.md) | The waits of a hop and of the client hops, and overstated ages |
| [where-the-time-goes.md](where-the-time-goes.md) | The storm on 400 hosts: its phases, their limits, and what the hosts did |
| [tick-guard.md](tick-guard.md) | Tick lengths follow the load; a guard that equalizes them, with its [patch](tick-guard.patch), still leaks |
| [short-window.md](short-window.md) | What small hosts charge for, the pacer's shorter window, and its leak runs |
| [tick-cost.md](tick-cost.md) | Why a tick is expensive, constant CPU time, and alarm bursts behind a proxy |
| [link-protocol.md](link-protocol.md) | Cells, records, ages and rekeying |
| [clock-pauses.md](clock-pauses.md) | Measuring the pause of a virtual machine, and what no protocol can detect |
| [message-ages.md](message-ages.md) | Why ages are overstated on contended hosts, and what each change gains |
| [missed-trips.md](missed-trips.md) | Why 0.8.0 missed half of its trips on contended hosts, with the tracing [patch](missed-trips.patch); replaying recorded hosts |
| [constant-input.md](constant-input.md) | The event loop's tick, the paced attachment, the pooled leak test, and their runs on small hosts |
| [tick-budget.md](tick-budget.md) | A tick of 1 ms with a fixed budget, and the leak runs that judged it |
| [standby.md](standby.md) | A second sender on another core; shorter waits, and their leak |
| [jumbo-cells.md](jumbo-cells.md) | Cells as large as a link's mtu |
| [storm-on-small-hosts.md](storm-on-small-hosts.md) | The storm on 27 and 100 hosts, with rate limits and an observer |
| [small-hosts.md](small-hosts.md) | Every run of trips on two-core hosts, and where the misses are |
| [pacer-core.md](pacer-core.md) | Keeping other work off the pacer's core, and the leak that is the host's |
| [fixed-window.md](fixed-window.md) | One pacer mode that sleeps, and which masking steps it needs; it replaces those of the next five files |
| [pacer.md](pacer.md) | Ways to wait for a slot |
| [pacer-leaks.md](pacer-leaks.md) | The first timing leaks and their causes |
| [pacer-stalls.md](pacer-stalls.md) | Host stalls that follow the load |
| [pacer-masking.md](pacer-masking.md) | Spacing send calls, and decoy stalls |
| [pacer-gaps.md](pacer-gaps.md) | A leak in the gaps between cells on one core |
| [leak-test.md](leak-test.md) | Detecting a leak without false alarms |
| [cell-rate.md](cell-rate.md) | The cell rate of one core; [io-paths/](io-paths) compares the kernel's I/O paths |
| [late-cells.md](late-cells.md) | Late cells at 200,000 a second, with the experiment's [patch](late-cells.patch) |
| [busy-relay.md](busy-relay.md) | Why a busy relay was later than its probe, a whole core, catching up, and a storm that fills the cells |
| [trip-latency.md](trip-latency.md) | Trip latency on fast links, with the experiment's [patch](trip-latency.patch) |
| [hang-at-start.md](hang-at-start.md) | A relay that hung at its start |

## Messages, API and gateway

| File | Subject |
|---|---|
| [frames-in-the-bound.md](frames-in-the-bound.md) | The wait for a proxy's frames as a term of the bound, and what it would cost circuits |
| [shared-goose-sockets.md](shared-goose-sockets.md) | One socket for many GOOSE rows |
| [routed-packet-cost.md](routed-packet-cost.md) | The CPU time of a routed packet |
| [attachment-as-a-link.md](attachment-as-a-link.md) | Deadlines, policing and bookings in a proxy's frames, and what remains |
| [handover-by-position.md](handover-by-position.md) | Cutting a gateway's handover by position |
| [peer-prefixes.md](peer-prefixes.md) | Keeping a peer's prefixes in the tunnel or nowhere |
| [late-commands.md](late-commands.md) | Withdrawing a command that is past its bound |
| [clients-at-one-home.md](clients-at-one-home.md) | How the leader learns that a client reaches one home |
| [client-clock-pauses.md](client-clock-pauses.md) | A client's clock offset across a pause |
| [bulk-traffic.md](bulk-traffic.md) | Routed IP in idle padding, and multicast UDP |
| [gateway-handover.md](gateway-handover.md) | Restarting a gateway without a loss |
| [end-to-end-delivery.md](end-to-end-delivery.md) | Once, in order and never late, with two homes at each end |
| [envelope.md](envelope.md) | A shorter envelope |
| [session-protocol.md](session-protocol.md) | Why fencing tokens lost; the state machine and model check of sessions |
| [spare-copies.md](spare-copies.md) | Sending trips through the padding: a third route, cross-copies, a flood or detours; stalls of a home; the alarms that a storm misses |
| [deadline-flood.md](deadline-flood.md) | The flood of trips and alarms, one copy for two homes, and congestion after double failures |
| [relay-api.md](relay-api.md) | The relay daemon and its client API |
| [receiver-replacement.md](receiver-replacement.md) | Fencing a stalled receiver |
| [name-succession.md](name-succession.md) | Order, fencing and release follow a flow's name; how a sender moves to a new circuit |
| [flow-name-revisions.md](flow-name-revisions.md) | One compare-and-swap opens, replaces and closes a flow; its model check |
| [retried-requests.md](retried-requests.md) | One outcome for a request that is repeated through another relay |
| [alarm-burst.md](alarm-burst.md) | 12,000 simultaneous alarms through the API |
| [trips-at-full-rate.md](trips-at-full-rate.md) | Why trips were missed at 200,000 cells a second |
| [trips-before-other-work.md](trips-before-other-work.md) | Where a trip can still queue behind other classes |
| [gateway.md](gateway.md) | Carrying GOOSE, UDP and TCP for unchanged devices |
| [gateway-framing.md](gateway-framing.md) | The header between gateways, and probes |
| [services-table.md](services-table.md) | One table of services, and its import from SCL |
| [gateway-faults.md](gateway-faults.md) | The gateway's silent losses |

## Planner and control traffic

| File | Subject |
|---|---|
| [control-plane-limits.md](control-plane-limits.md) | Every timeout, page size and queue of the control plane, and the rule that replaced them |
| [control-on-contended-hosts.md](control-on-contended-hosts.md) | A setup's stages, and the queues behind elections and refusals |
| [control-under-stalls.md](control-under-stalls.md) | Why setups collapsed on small hosts, and the stages of one setup |
| [control-transport.md](control-transport.md) | One transport for receipts, Raft and snapshots |
| [setup-storm.md](setup-storm.md) | Admission throughput and latency |
| [setup-pauses.md](setup-pauses.md) | Why grants paused without a crash |
| [leader-under-flapping-links.md](leader-under-flapping-links.md) | The stages of a setup on 400 hosts, and the leader's work while links flap |
| [recovery-on-contended-hosts.md](recovery-on-contended-hosts.md) | The cold start, repairs and a stalling leader's relay on 400 hosts |
| [setup-latency.md](setup-latency.md) | The stages and the floor of a setup on 400 relays; the planners' CPU time |
| [setup-overload.md](setup-overload.md) | Setups beyond the planner's or a link's limit |
| [lean-leader.md](lean-leader.md) | The leader's CPU time for a setup on 400 relays; reusing routes |
| [replaying-earlier-logs.md](replaying-earlier-logs.md) | Replaying an earlier release's log under other admission rules |
| [leader-failover.md](leader-failover.md) | Replacing a failed leader before the election timeout |
| [restoring-protection.md](restoring-protection.md) | Restoring protection after a relay crash |
| [leads-of-circuits-and-repair.md](leads-of-circuits-and-repair.md) | Leads about circuits and repair, and their results |
| [flow-state.md](flow-state.md) | One rule for a flow's reported state |
| [planner-boot-rule.md](planner-boot-rule.md) | A planner with an old or empty disk |
| [ledger-damage.md](ledger-damage.md) | Detecting a flipped bit in the ledger |
| [ledger-loss-and-upgrades.md](ledger-loss-and-upgrades.md) | A ledger that disagrees with the relays, or with another release |

## Deployment and operation

| File | Subject |
|---|---|
| [circuit-health.md](circuit-health.md) | One judgement of a circuit's health for every interface |
| [alarm-evidence.md](alarm-evidence.md) | What may end an alarm, and what a full list keeps |
| [manual.md](manual.md) | Cutting the manual, and generating its references |
| [rolling-upgrades.md](rolling-upgrades.md) | The version gate, batches, and pre-shared keys |
| [circuit-history.md](circuit-history.md) | Who decides a circuit's state, and how outages are dated |
| [alarms-and-logins.md](alarms-and-logins.md) | How alarms reach the console and leave it, and its logins |
| [deployment.md](deployment.md) | From spreadsheets to a signed network file |
| [network-updates.md](network-updates.md) | Changing the network under traffic |
| [commit-proofs.md](commit-proofs.md) | Which network version a node may trust |
| [host-faults.md](host-faults.md) | A relay whose interfaces, ports or disk fail |
| [console.md](console.md) | Monitoring that fits inside cells |
| [trip-outcomes-and-alerts.md](trip-outcomes-and-alerts.md) | Trip outcomes of dual-homed endpoints, and their alerts |
| [failed-trips.md](failed-trips.md) | Recording the cause of a failed trip |

## Test equipment

| File | Subject |
|---|---|
| [changed-checks.md](changed-checks.md) | A verdict on each test that changed from 0.8.0 to 0.12.0 |
| [changed-checks-0.13.0.md](changed-checks-0.13.0.md) | The same for 0.13.0 |
| [changed-checks-0.14.0.md](changed-checks-0.14.0.md) | The same for 0.14.0 |
| [changed-checks-0.15.0.md](changed-checks-0.15.0.md) | The same for 0.15.0 |
| [final-check.md](final-check.md) | The last runs of release 0.12.0, and its comparison with 0.8.0 |
| [crate-layout.md](crate-layout.md) | A daemon executable without test equipment, and the layers of the crates |
| [simulator.md](simulator.md) | The deterministic simulator, and what it found |
| [reference-grid.md](reference-grid.md) | The shape of the generated grid |
| [link-emulator.md](link-emulator.md) | Adding latency in user space |
| [stall-attribution.md](stall-attribution.md) | Why the demo's cells were late, and how the lab tells a host's stall from a relay's delay |
| [run-queue-waits.md](run-queue-waits.md) | Late cells of pacers without real-time priority |
| [lab-core-layout.md](lab-core-layout.md) | How the lab divides a host's cores |
| [test-scheduling.md](test-scheduling.md) | Why test clusters did not start on a busy host |
| [ci-stages.md](ci-stages.md) | Which parts of CI can run side by side |
| [owed-deliveries.md](owed-deliveries.md) | Which missed messages break a promise |
| [stricter-checks.md](stricter-checks.md) | Checks that passed what they should not |
| [independent-check.md](independent-check.md) | A check of the promises that shares no code with the product |

## Earlier results

| File | Subject |
|---|---|
| [results-0.11.0.md](results-0.11.0.md) | The figures of the Performance page up to 0.11.0 |
| [baseline.md](baseline.md) | The first commit on which the main job ran |
| [400-relays-on-one-host.md](400-relays-on-one-host.md) | 400 relay processes on 32 cores |
| [multi-host-runs.md](multi-host-runs.md) | The first runs on separate hosts |
| [leak-results-0.2.0.md](leak-results-0.2.0.md) | The leak runs of release 0.2.0 |
| [results-0.3.0/](results-0.3.0) | The results pages of release 0.3.0: [scale](results-0.3.0/scale.md), [full rate](results-0.3.0/full-rate.md), [simulation](results-0.3.0/simulation.md), [relay](results-0.3.0/relay.md), [leaks](results-0.3.0/leak.md), [admission](results-0.3.0/admission.md), [API](results-0.3.0/api.md), [capacity](results-0.3.0/capacity.md), [gateway](results-0.3.0/gateway.md), [console](results-0.3.0/console.md) |
| [results-0.4.0.md](results-0.4.0.md) | The results page of release 0.4.0, with its comparisons with 0.3.0 |

[cost-of-0.6.0.md](cost-of-0.6.0.md) and [cost-of-0.8.0.md](cost-of-0.8.0.md) compare those releases with 0.5.0, and [cost-of-0.15.0.md](cost-of-0.15.0.md) compares that one with 0.14.0.
