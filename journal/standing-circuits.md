# Running standing circuits

`docs/circuits.md` describes the result. This page has the alternatives, the figures and the mistakes.

## The problem

In 0.3.0 a relay stored no flows. After a restart it rejected its own senders until a leader answered, so a substation that
lost power while cut off could not trip its neighbor over a working line. Storing routes solves that, and creates a new
hazard: a relay with an old disk sends on capacity that the ledger has since given to others.

## Choosing the safety rule

| Rule | Why not, or why |
|---|---|
| Each version names the oldest valid one; transit relays demote records from older relays (the design's candidate) | Needs the version in cells, a demotion that follows queued records to their end, and changes in the real-time forwarder. A version cannot outlaw its predecessor during its own rollout, so freeing a route takes a second version. Not built |
| The ingress waits for its direct neighbors only | Two old relays in a row confirm each other. Re-imaging both relays of a substation is exactly that |
| Version numbers in link-state advertisements | A relay that was cut off supplies stale advertisements, and nothing proves an advertisement fresh |
| Flood the highest revision heard of, and stop on hearing a later one | One host with a refused version would stop every circuit of a grid without planners |
| The egress reports its version in the key handshake | Free, but ingress and egress are the only witnesses, and an initiation can predate the responder's boot |
| **The ingress asks every relay on the route; the ledger frees after the egress and then the ingress** | Chosen. One request for each relay and boot, over the existing transport; no change on the data path |

Only the chosen rule was built and model-checked; the others were rejected on paper.

It is weaker than the candidate in one case: if every relay on a route loses the version, nobody objects. See
[the third rule](#when-every-relay-of-a-route-is-old).

The order in the ledger matters. My first version freed a route once both ends had confirmed, in any order. Then one old
disk suffices: the ingress confirms, restarts on the old version, and asks the egress before that has the new one. The model
finds this as `EgressBeforeIngress`. It also needs the lower limit on a witness's revision (a circuit on a schedule that a
transit relay does not have yet), and the filter on instructions (a deposed leader can reach a relay that has not registered).

Witnesses compare the circuit table's revision, not the network version, so a key rotation in progress delays no circuit.

## When every relay of a route is old

Release 0.4.0 accepted this case, on the argument that the traffic stays among old relays. That argument was wrong. Transit relays hold no
flow state, so current flows cross old relays at once. And the witnesses catch up one by one while the ingress keeps its confirmation, so
the released route then crosses relays that are current.

**The route cannot be forbidden.** Take a set of relays that is cut off, with disks of revision 2. In one history revision 2 is the latest, and they
must run the circuit. In another, revision 3 released it and the disks were rolled back. Their inputs are equal in both, so they run it in both.
What can be required is that it delays nothing, and a flow on the released capacity can only arrive over a link that can also carry the revision.

| Option | Why not, or why |
|---|---|
| Stop stored circuits on hearing of a later revision | A cut-off substation would lose its valid trips for the length of a download, just when its line returns |
| A witness delays its own catch-up until the ingresses that it confirmed have stopped | It forgets them when it restarts, and an ingress may be unreachable |
| Keep a link closed until the relays behind it have caught up | Not local: the harmed link can be many hops in. One stuck relay would keep links closed |
| A revision in each record | Changes the size of every record, and so the admission of every stored circuit |
| **One bit in the record, and the revision in the link status** | Chosen, and the only one built. Cells keep their order, so the last status stands for a revision in each record |

The hop count had a free bit. The status grew from 18 to 22 bytes, within the control share. A registered ingress sets no bit, so an ordinary rollout demotes nothing.
Only committed revisions are stated: a refused file on one host would otherwise demote every stored circuit, and the stated value never falls.

My first design compared the neighbor's own version. That demotes a current circuit at every old relay that it crosses. Stating the highest *known*
revision demotes exactly the records of outdated ingresses. The model needs four parts, and finds a counterexample without each: the sender's
statement, the check on leaving the queue, the mark on later hops, and forgetting a statement when the neighbor restarts.

At a relay that has the later version the rule holds at once. At an old one it holds from the status on, which a lost cell delays by one
status interval; until it has caught up, such a relay may run an old schedule anyway.

## Other decisions

- **A running relay switches circuits on the leader's instruction, not when the version arrives.** Versions arrive in any
  order, so an ingress could switch before its new egress or a larger schedule exists. The staged switch of repairs already
  solves that.
- **A changed specification gets a new identifier, and the old circuit becomes an ordinary flow.** Changing it in place
  would let two ingresses fragment one message differently. Closing the old one would cost trips until the application
  restarts. The same mechanism moves an online flow to a circuit. Its cost is a flow that stays if no client ever attaches.
- **`configure` keeps a circuit that it cannot plan again.** Otherwise cutting a ring would delete every circuit on it.
- **No new link-state flag.** A relay counts as starting until it registers, which would have kept circuits `down` without a
  planner. For a circuit, a key from after the restart counts instead.

## Restart times

Simulator, generated grids. All planners crash, then all relays; the relays restart together, and the planners much later.
The table gives the latest offer of a standing flow that was not confirmed, counted from the restart of the processes.

| Grid | Circuits | Trips | Alarms | Control | Telemetry |
|---|---|---|---|---|---|
| 400 relays, seed 77, in calm | 18,000 | 0.18 s | 0.25 s | 0.24 s | 0.99 s |
| 24 relays, seed 78, in the storm | 1,080 | 0.25 s | 0.16 s | 0.19 s | 1.00 s |

Telemetry waits for its own bound of 1 s, in which the previous boot's records drain. The last trips are lost to the clients'
reconnection, not to the witnesses. The simulator charges nothing for starting a process or reading the file.
Where the line returned 6.4 s after the boot, the last missed trip was offered 0.10 s after it.

The same 24-relay scenario on real processes gave no usable time. The host had a load average of 127 on 32 cores, the lab
took 4 s to inject the faults, and P1 to P4 failed, with misses before the first crash. Circuits did carry messages again
before the planners restarted.

An 8-relay grid (seed 79, 360 circuits, in the storm) on real processes kept P2 to P4 on the same host, with 3 late cells under P1.
From the scheduled restart, which includes starting the processes, the latest misses were at 0.63 s for trips, 1.05 s for
alarms, 1.19 s for control and 2.15 s for telemetry. That is one run.

## Size

The 400-relay grid, with 7,826 replacement routes. Times are the best of three on that same overloaded host, so upper limits.

| | Without circuits | With 18,000 |
|---|---|---|
| `network.toml` | 0.74 MB | 4.0 MB |
| Compressed, as it crosses a link | 76 kB | 830 kB |
| The same, for one added flow | | 83 kB |
| The same, for 100 added flows | | 99 kB |
| Reading and verifying the file | 76 ms | 315 ms |
| Verifying a version from its changes, off the event loop | | 83 to 100 ms |
| `planner init` | | 1.0 s |

The transfer omits entries by revision, so it needs no stored base and works across any number of versions. A binary
difference would have needed the previous bytes, which a new ledger lacks. The 76 kB of topology are still sent whole.
One added flow changed 29 circuits and the schedules of 108 links: that is the optimizer, not the transfer.
100,000 circuits were not run. At 42 compressed bytes each, one `publish` holds about 48,000 new ones.

## What the tests found

- `OpenLinks` was not logged when it changed no link, so one outdated relay held back every circuit change.
- A demoted circuit outlived the removal of its successor (a random test, 150 seeds).
- `planner init` and `restore --empty` refused a version whose circuits had lost protection to a removed link (sweep seeds 206, 350, 461).
- A relay that restarted on an old version left instructions unanswered, so capacity stayed booked for the leader's 20 s
  timeout (seed 334). That predates circuits; the relay now applies them when it has the version.

## Format version 2

Version 1 types are frozen copies with conversions. A version 1 network keeps its original document in memory, because its
signature covers that encoding. The backup's checksum now covers its format version: with two valid versions, a damaged
version field would otherwise select the other decoder.
