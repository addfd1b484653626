# 16.5: a working circuit's outage alarm never cleared

Found by a model tester on 0.12.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a spare IED took over a row without `control_block`, the circuit stayed `faulted` | A control block's identity included its source address | A frame with the same group, APPID and `gocbRef` replaces the earlier source, at both gateways. Listed `publishers` and unreadable PDUs keep their addresses | `spare_device_replaces_only_the_publisher_of_an_equal_control_block`, the case `spare_ied_leaves_circuit_faulted` |
| A TCP service under 20 messages a second returned from `down` to `unknown`, which clears nothing | It had no probes | It has probes at a tenth of its rate, and its peer waits for five of those | `test_slow_tcp_service_becomes_healthy` |

Giving the slow flow the state of its routes would have cleared the alarm too, but shown a stopped peer as healthy.

**Cost.** A slow TCP flow gives up to a tenth of its messages to probes, like one of 20 a second. During an upgrade, a gateway of an earlier release raises `peer_lost` between the probes of a flow under 4 a second.
Of two live devices with one group, APPID and `gocbRef`, the silence of one is noticed only if `publishers` lists them. A TCP flow under 1 message a second, which only a gateway's file can state, still has no probes.
