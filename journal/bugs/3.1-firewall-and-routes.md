# 3.1: a watched link loses its firewall or its route

Found by a model tester.

| Script in `observer/` | Cause | Fix |
|---|---|---|
| `firewall_change_after_load_is_kept` | The reference was a listing taken after the load, which could hold another program's change | The listing is compared with the intended rules |
| `two_relays_share_firewall_table` | Each relay replaced the whole table | Chains are named after their interface. A relay marks its rules, keeps those of others, and replaces only chains that differ |
| `new_link_sends_before_firewall` | The pacer got a new link at the same time as the interface thread | A version takes effect after that thread's attempt |
| `gateway_route_is_not_restored` | Any host route on the interface counted as the relay's | The relay asks the kernel for the route that its cells take. That also covers `ip route prepend`, and reports routing rules |
| `unlisted_link_is_blocked` | A listed interface had no rule for an unlisted link | Such a link gets a rule, and ARP if it has no permanent neighbor |

- **Tests.** `.ci/deployment/watched_links.sh`, and those of `interfaces/rule_set.rs`. `host_faults.sh` changed only in the name of the chain.
- **Cost.** One netlink query for each link every 250 ms, and two new dependencies. A version that changes links takes effect after the runs of `nft` and `ip`, at most 10 s later.
- **Rejected.** A table for each relay: the documents name the table, and two relays on one interface would drop each other's cells.
- **Left.** A routing rule that diverts cells is reported, but not removed, because it belongs to another program.
