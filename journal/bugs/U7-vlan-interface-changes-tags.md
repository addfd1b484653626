# U7: a VLAN interface removed or doubled GOOSE tags

Found by a model tester on 0.6.0. The frames were `confirmed`, with no alarm.

- **Cause.** The kernel removes and adds the tag below such an interface.
- **Fix.** The service raises `lan_down`, names the remedy, and injects nothing.
- **Test.** The tester's script, in a virtual machine. `test_vlan_interface_raises_lan_down_and_gets_no_frame` fails on 0.6.0. It simulates the kernel's list of VLANs, since the test hosts lack the driver.
- **Cost.** A site that used a VLAN interface must name its parent.
