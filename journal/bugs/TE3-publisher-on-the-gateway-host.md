# TE3: frames of a publisher on the gateway's host were dropped with no alarm

- **Found by** a model tester on 0.7.0. None of 100 frames arrived, whether sent on the service's interface or on a macvlan of it.
- **Cause.** `PACKET_IGNORE_OUTGOING` hid every frame that the host sent.
- **Fix.** The option is gone. No loop forms, since a gateway never injects a frame that it selects. A local frame does not count as evidence that the LAN works.
- **Test.** `test_frame_of_a_publisher_on_the_interface_of_the_gateway_is_carried`.
- **Cost.** The kernel passes each outgoing frame of that interface through the socket's filter. It was not measured.
