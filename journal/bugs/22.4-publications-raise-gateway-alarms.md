# 22.4: adding or removing a flow raises a gateway's alarms (open)

- **Found by** a model tester, before the release. Release 0.12.0 does the same.
- **How it showed.** Removing a flow's last service raised `flow_unavailable` for a minute, and a frame during a flow's addition or removal raised `message_rejected`. Once, both gateways of a pair raised `device_silent` for one device.
- **The cause is not traced, and no fix was tried.** There is no expected-failure test.
