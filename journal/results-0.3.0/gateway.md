# Gateway latency

Results as published with release 0.3.0, which "today" and "current" mean here. [Newer figures](../../docs/performance.md) replace them.

One gateway adds **0.10 to 0.27 ms at p99**, against a target of 0.5 ms. This needs its
[real-time priority](../../crates/daemons/flatwire-gateway/src/rules.md#scheduling) and a host that does not stall its virtual cores.

The benchmark sends a 160-byte message every 3 to 4 ms from one device to another, through two gateways on the same home
relays. No link is crossed. A preloaded library timestamps each process's write, and each stage runs from the previous
stage's write to its own, so it includes the wake-up.

```sh
cargo build --release
sudo taskset -c 0-15 unshare --net sh -c 'ip link set lo up &&
    python3 crates/daemons/flatwire-gateway/tests/devices/measure_latency.py --sample-count 1200'
```

Ranges over three runs of 1,200 messages for each protocol, in µs, at commit `758060a`, on a virtual machine with 32
AMD EPYC cores. No message was lost.

| Stage | p50, all protocols | p99, GOOSE | p99, UDP | p99, TCP |
|---|---|---|---|---|
| Ingress gateway, with the Python driver's send | 87–127 | 142–201 | 193–223 | 205–232 |
| Relay | 112–158 | 187–273 | 238–285 | 253–284 |
| Egress gateway, up to the device's kernel timestamp | 84–137 | 156–223 | 194–223 | 227–266 |
| Device to device | 284–421 | 404–589 | 495–617 | 590–646 |
| Control: the driver alone, over UDP | 8–10 | 29–49 | 36–41 | 39–44 |
| Control: `cat` as a gateway, over UDP | 24–34 | 85–117 | 110–118 | 110–124 |

With `--load normal`, which runs a busy loop on every core:

| Stage | p50, all protocols | p99, GOOSE | p99, UDP | p99, TCP |
|---|---|---|---|---|
| Ingress gateway | 57–98 | 109–138 | 96–156 | 110–174 |
| Relay | 92–123 | 183–213 | 177–203 | 189–230 |
| Egress gateway | 38–72 | 96–131 | 99–111 | 119–155 |
| Device to device | 192–275 | 335–425 | 318–373 | 410–433 |

The largest device-to-device delay was 1.3 ms without load and 4.2 ms with it. The relay's API thread has normal priority.
