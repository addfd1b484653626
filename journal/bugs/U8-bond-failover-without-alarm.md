# U8: a bond's failover lost confirmed trips with no alarm

Found by a model tester on 0.6.0. Each failover lost two to eight trips.

- **Cause.** The bond itself keeps its carrier.
- **Fix.** The loss of a member counts as a LAN fault for the alarm that names the frames of the last 2 s. The loss itself is K4.
- **Test.** The tester's script, in a virtual machine. `test_failed_bond_member_names_the_frames_that_were_confirmed_just_before` fails on 0.6.0. A bridge represents the bond, since the test hosts lack the driver.
- **Cost.** The failure of an inactive member raises that alarm too.
