# Who may run on the pacer's core

**Problem.** With the [fixed window](fixed-window.md), relays that only forward did not leak, but one to three of five relays with clients did, and every relay with
a planner. On a two-core host the event loop shared the pacer's core, on evidence that had not repeated.

**Method.** One verdict of 400 blocks cannot see an effect that fails a run of 1,500. So I pooled: for each feature of a block, the rank correlation with its label on each
host, summed over the hosts of one role (*pooled z*; about 3 is significant). A patch (commit EXPERIMENT_COMMIT) also recorded, for every second, histograms of the pacer's oversleep,
reads, fills and send calls, and switched variants every 20 s within one run. The hosts, and the *light* and *heavy* storms, are those of that file.

## Round 1: three channels

| Light storm | Hosts | Strongest pooled features |
|---|---|---|
| Clients, event loop on the pacer's core | 15 | **Fewer** slots over 200 µs late in storm: -3.5 |
| Clients, event loop on the other core | 5 | none above 1.4 |
| Planner on four cores | 3 | More gaps under 35 µs between two links: +3.7 |
| Planner on two cores | 6 | More stalls over 4 ms: +3.7, nearly all from one leader (0.0 and 0.9 a second) |

1. **Work on the pacer's core keeps it awake.** A core that halts for less time wakes sooner, so the storm made the relay more punctual. I had looked only for the opposite sign.
2. **A cell waits in the interface's queue** while another core sends a client's packet. The call returns, and the next link's cell follows without a gap.
3. **The hypervisor stalls a busy machine.** Its own count had these hosts at 1.5 of their 2 cores where the guest counted 0.7; the rest is polling after a halt, and device emulation.
   Long stalls ended at one phase of a 100 ms cycle, which is a CPU quota. Copying files to the hosts during a run was enough to cause them.

## Round 2: the decision

The pacer gets its core on every host with two or more. It publishes the claim as a lock, and the planner, gateway and console move their threads off claimed cores.
The earlier lock was on a directory of `/sys`, which a service with a private network does not share; a byte of the root directory is visible to all. Cells get the interface's highest
unprivileged priority, and a send call waits for its transmit timestamp until 0.7 ms after the slot. These were tried together, apart from the second row.

| Variant | Storm | Clients | Planner on two cores |
|---|---|---|---|
| All (**chosen**) | light | 0 of 10 leaked; pooled z at most 2.3 | 2 of 6 leaked, z up to 6.2 |
| The same, but the event loop on the pacer's core | light | 0 of 5 | 3 of 3, z up to 16.9 |
| All | heavy | 4 of 10; more late slots, +5.2 | 2 of 3, z up to 22 |

The short gaps left the four-core planners' strongest features. The code that moved the event loop between cores is deleted, and the event loop of a two-core host has a whole core.

## Round 3: what did not help

| Attempt | Result |
|---|---|
| Never halt, on two cores | Much worse in the heavy storm: pooled z +8.9 against +3.3, and AUC up to 0.90. The machine reaches its quota sooner. |
| The planner's ledger and the event log in memory | Planners on two cores still leaked (1 of 3 light, 2 of 3 heavy). So syncs at a constant rate, which would write about 200 GB a day, were not built. |
| Never halt, on four cores | A fifth of the late cells, but one planner still leaked through the spread of its slot gaps (z 6.9). With 96 µs of white dither too, that feature was gone. Both were adopted for such hosts. |

## The remaining channel is the host's

As a control, a 100-line program sent one cell a millisecond on each link from one core of 27 such hosts, with a lead of 300 µs. On the other core an unrelated process computed for 200 µs of each
millisecond in a random half of 150 seconds. Slots over 400 µs late followed that load with a pooled z of **+4.5**, and single hosts reached 3.4. That sender has no payload at all.

So on these hosts any work anywhere in the machine shows in its stalls. A delay of under 1 ms cannot hide a stall of 4 ms. Only a load that is constant over the whole machine could, and that would have to include
the emulation of the clients' packets and the disk, outside the guest. Padding to the heavy storm's level also keeps the machine at its quota always, which is what [costs trips](small-hosts.md). I conclude that a storm which adds
more than about a tenth of a core cannot be hidden on a two-core virtual machine under such a hypervisor. A physical host has no such channel, but none was available to test.
