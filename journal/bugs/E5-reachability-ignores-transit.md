# E5, 4.1: reachability went through relays that do not forward

Two model testers found it. A console behind a `transit = false` relay advised restoring healthy planners, and `flatwire status` did so on any
cut-off relay. A leader counted a home as in service although only its non-forwarding sibling led to it, so trips were never repaired.

`Connectivity` ignored `transit`, unlike the routers. It now follows the same rule. `status` shares the console's test for being cut off, and then
says only that. It costs nothing. Test: `relay_behind_a_relay_without_transit_is_unreachable`.
