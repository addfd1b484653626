# What a hop costs on small hosts

**Problem.** In the storm of release 0.14.0 on 400 hosts, a hop of the backbone took 2.9 ms against the floor's 1.3. The echoes of one control center's gateways, which every 8-hop route and half of all alarms cross, took 15 to 60 ms.

**Questions for 40 hosts, and then for 26.** Which part of a relay's window, and which of its packets, delay the cells of an 8-hop route? From which rate does a gateway's interface saturate, and does the new plan stay below it?
One machine has neither the tunnels nor their scheduling.
