# Configuration and trust

## Problem

Operators keep spreadsheets, and sort them. The protocol uses indices that must never change meaning. Keys
must be replaceable while traffic runs, and similar systems have been cut off by an expired root or a wrong
wall clock.

## Decisions

| Question | Choice | Alternative, not built |
|---|---|---|
| What the signature covers | The binary encoding of the parsed file. CRLF conversion does not break it, and the compact form that crosses links has the same signature. | The file's bytes: the TOML text would have to cross every link. |
| Identifiers | Each version is merged into the previous one by name. A deleted row stays as `removed`, and returns with its old index. | Row order. Sorting a sheet would renumber every relay. |
| Schedules | An existing link keeps its schedule unless `schedule.csv` says otherwise. | Planning on every run: adding a user could change what observers see. |
| TLS trust | Pinned self-signed certificates, listed in the signed network, without expiry. Revocation is a new version. | A certificate authority: a second key hierarchy, revocation lists and a dependency on the wall clock. The price of the choice is that a forgotten certificate stays valid. |
| Where quotas are checked | In the ledger. | At the ingress, which cannot count a dual-homed source's flows. |
| Firewall | `netdev` hooks with static neighbors. | `inet` hooks, which do not see ARP or LLDP. |

## What the trials showed

- `configure` on a generated 400-relay grid wrote 552 MB, because each host got a copy of the network file.
  With hard links and the next change it writes 7.2 MB.
- A TOML table for each of 12,000 endpoints dominated an idle relay's memory. One string for each endpoint
  cut the file from 1.43 to 0.74 MB, the peak resident size from 54 to 26 MB, and the anonymous memory after
  start-up from 23 to 10 MB (test profile, one run each).
- A real link may be faster than declared, so `min_latency_ms` first defaulted to 0 in `configure`, while
  `plan` ignored the column and assumed a constant latency. On that grid, 2 trip flows that `plan` admitted
  then no longer fitted in 40 ms (40.587 ms). Both now share one reader, and `configure` requires the
  column. A common default of 0 would triple the propagation term of every scenario; a common default
  of `latency_ms` would sign an assumption that nobody checked.
- Saving the tables in other encodings, delimiters and layouts gave no silent misreading. Reading those
  results did show that a misspelled quota column would mean "unlimited", so these columns are now required.
- The first namespace trial took 33 s to become ready, and the second never did.
  They had run at nice 19 on a host with a load average near 100; at normal priority on other cores it took under 1 s.
- The IEC 104 master (`c104` 2.2.1) hung when it connected before the RTU listened: the gateway accepts the
  connection and then resets it. The suite now waits for the RTU.
- Under `faketime 2090-01-01` a relay's links never entered service. The tool shifts the wall clock in user
  space but not the kernel's receive timestamps, and the pacer trusted a timestamp of any age. With a lower
  limit on them, the unchanged test passes in 2090 and then in 1971.
- The suite passed five times and then failed with `sem_open: File exists`. `faketime` names a semaphore in
  `/dev/shm` after its PID, the end of the PID namespace kills it before it removes that, and PIDs in a new
  namespace nearly repeat (193, 226, 238, 246, 248). Each run made the next more likely to fail. Each host now
  has its own `/dev/shm`, and the suite passes with 3,000 such semaphores planted outside.
- Following the manual under the units' accounts showed two wrong steps. Publishing a version did not admit
  the console's account, which is in `relay.toml`. A rotation key that root had created was unreadable to
  the relay, so the version was refused.

## The units under systemd

Namespaces have no init system, so at first the units were only verified offline, and their system call filters
and file protections had never met the programs. `.ci/suites/services.sh` now boots three `systemd-nspawn`
containers with the package installed. I expected the filters to break something; all four units worked unchanged.
Virtual machines would have needed a control channel and a kernel image, and software emulation is slow for a pacer.

Not tried: that `LimitRTPRIO` gives the pacer real-time priority. The test host lacks `CAP_SYS_RESOURCE`, so a
container on it cannot raise that limit.
