# What may end an alarm, and what a full list keeps

An alarm crosses three processes: the gateway's list, a home relay's table and the console. Each of the first two cut the list, by age or by equal shares, and dropped it after 15 s.
The console took absence for the end. So a frozen gateway, a restarted relay or a neighbor's alarms cleared a fault that held, and 63 old alarms hid a failed trip.
Options were rejected by argument unless they have numbers.

| Option | Verdict |
|---|---|
| Clear only what a list shows as ended | An alarm that ends while a full list omits it stays raised for good. A control center with 63 silent devices always has a full list |
| Never cut: send changes with a cursor, in pages | Two more protocols with resynchronization. A whole list of 12,000 alarms is about 1.2 MB: 170 s of the console's rate, and milliseconds of JSON on the relay's event loop |
| Rotate the omitted alarms through the list | The gateway does not know when a console has read, and polls are 5 to 70 s apart |
| Cut by priority, and add the identifiers of all active alarms as ranges | Kept. Identifiers are consecutive, so a few bytes say which alarms have ended and how many the console never saw |

Within a priority the latest goes first. The oldest have most likely been read, and the summary keeps them raised. Failed trips, other active alarms and ended ones each have their own room,
since any single order lets one of them starve another. The console's sets for a run only grow, so the order in which two homes answer does not matter.

## A gateway that restarts

Its old run will never say that an alarm has ended. Merging all runs' alarms by kind, service and device was my first idea, but the standby's `lan_down` would then hide the active gateway's.
Counting the live runs of an endpoint fails as well, since a restarted standby briefly looks like two. The list therefore has the partner's heartbeat address, which tells a pair's gateways apart.
A later run with the same address replaces the earlier one, continues the alarms that it raises again, and ends the others once its slowest check for a silent device has passed.
`device_silent` is about the device, so it also passes to the partner.

## Datagrams to a name with several addresses

Sending to all of them loses nothing, but gives a dual-stack receiver each alarm twice. The console instead waits 100 ms for an ICMP error, at most once in 2 s, and moves on to the next address.
A firewall that silently drops the first IPv4 address still loses them. SNMP informs would show that, and are a new feature.

## The driver

`flatwire-console/src/alarms/tests/gateways.rs` joins the real list, two real tables, the collector and the tracker in virtual time. The types that all three share are in `flatwire_flow::alarm`. The driver does not run the upload loop or the encoding between relays.
