# 11.3: frames and commands reached the wrong LAN or device, or arrived twice

**Found by** model testers of 0.12.0.

| How it showed | Cause | Fix |
|---|---|---|
| All frames of two rows that differ only in their interfaces reached one LAN, `confirmed` | A frame named no row, and the first match took it | From cluster version 4 on it names its row. Before that, an ambiguous frame fails with an alarm, and `configure` refuses the rows unless their flows differ |
| After a version exchanged two rows' names, commands reached the other device for up to 0.5 s (19.1) | A message named its row only by name, and the gateways apply a version at different times | The identifier also covers `connect`, or the group and `destination_interface`, for TCP, UDP, GOOSE and multicast. Below version 4, `configure` refuses a name whose row changes at both ends, as with a new multicast group |
| A row with an empty interface and one that names the default LAN delivered each frame twice | `configure` took them for different LANs | An empty interface may be any, also in the loop check and for multicast |
| A service of the file and a row delivered each frame twice (19.4) | The gateway compared only names | It compares selections, and does not run a row that another service covers. A row that only overlaps runs, with an alarm, since its other trips would be lost |
| A multicast row and a UDP row at a wildcard shared a port | They were in separate maps | `configure` and the gateway's file check refuse them |
| A column `APPID` was ignored | Names under 7 characters were exempt from the spelling check | Every table refuses a name that differs in its word breaks or unit, a short one with a missing, added or transposed letter, and a few synonyms such as `gocbRef` |

## The format of a frame

| Option | Booked bytes | Verdict |
|---|---|---|
| A header of 5 bytes, like the other messages | 5 more for each trip | Every GOOSE circuit would have to be admitted again at the upgrade, and a full link could refuse it |
| A flow for each pair of interfaces | One more flow's probes and headers | Renames the flows of running rows, and leaves the guess in the gateway |
| **The header replaces 5 bytes of the destination address** | None | Chosen. A row has one group, which its identifier covers, so the far gateway restores it. The event log reads the frame at the same offsets |

A gateway still accepts the hash of the name alone, which the services of a file use. Two rows of one flow whose identifiers collide fall back to that.

**Tests.** Those of `config/published.rs` and `services/previous_version.rs`, `test_equal_frames_of_two_lans_reach_the_lans_of_their_rows`, `rows_are_compared_with_every_default_that_their_gateway_can_have`, `other_spelling_of_an_optional_column_is_never_ignored`.

**Costs.** The messages of a row whose target changes fail, with alarms, until both gateways have the version. Below version 4, rows with equal frames on one flow deliver nothing, where one of them worked.
