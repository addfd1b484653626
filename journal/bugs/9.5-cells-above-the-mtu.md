# 9.5: a cell grew past the line's MTU, and `publish` exited 0

**Found by** a model tester, on release 0.8.0.

**How it showed.** A new circuit raised a cell above a line's 1,300 bytes. The line went silent and every circuit was degraded. An `mtu` column was ignored.

**Cause.** The plan had one largest cell for all links. `publish` waited only for the relays, which still had other paths.

**Fix.** A link has an `mtu`, in network format 3. The plan builds each schedule through that link's `CellLimit`. Signing and verifying share one check, so no relay or planner
accepts a cell that does not fit. A relay compares the value with its interface. `publish` requires each changed link to be in service for 1.5 s, which exceeds the 0.5 s windows
for loss and latency; checking at once would pass a link whose silence is not yet detected.

**Stored data.** Formats 2 and 3 share one document type, whose added fields take no byte in format 2. A fixture that release 0.8.0 signed guards that encoding.

**Tests.** `cells_fit_the_mtu_when_planned_grown_or_kept`, `mtu_and_unix_accounts_are_signed_and_a_cell_must_fit`, `publish_fails_and_names_a_changed_link_that_stays_down`.

**Cost.** A version that changes a link takes 1.5 s longer to publish, and 2 s more while a relay is unreachable, since the command first asks which relays were absent anyway.

**Two gaps that a model tester found.** A repeated `publish`, which the docs advise after exit status 1, no longer knew what the version had changed, and exited 0 over the silent line.
A run that fails now leaves the changed links in a file beside the network file. Checking every link that is down would have failed the repeat for an unrelated cut.
And a short `--wait-s` could end the 1.5 s before the silence showed; a check that has begun now runs to its end.

**Limit.** A repeat from another directory, or after a run that was killed, checks no link. Nothing reverts a version.
