# 9.3: two links on one interface counted as disjoint

**Found by** a model tester, on release 0.8.0.

**How it showed.** A carrier delivered both links of a relay on one port. A trip got `full` protection, and one pulled cable lost 3 of 3 trips.

**Cause.** Only `shared_risk_group` stated common failures. The interface columns served only the firewall.

**Fix.** Reading `links.csv` adds the group `RELAY:PORT` to the links of one port. Plans, admission, flow states and the console already follow groups, so none of
them changed. A relay reports links whose differently named interfaces lead to one physical port without a common group.

**Stored data.** A network file never held interfaces. In files of format 1 and 2, and in migrated ledgers, links with one non-loopback address at a relay get a group.
For two addresses on one interface, only the relay's fault shows the risk until the next `configure`, which also plans again a circuit that lacks its protection.
A staged version is checked for protection as it was signed, so that a replayed log entry keeps its outcome.

**Tests.** `links_on_one_port_offer_no_full_protection`, `network_of_format_version_2_verifies_and_groups_the_links_of_one_address`, and `check_interface_stacks` of the deployment suite.

**Rejected.** Interfaces as a field of a link: each of about ten readers of groups would have needed a second rule. Grouping by address in every network: a lab on several hosts has one
address for all links of a relay, and would get no protected flow.
