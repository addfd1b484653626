# Q1: a gateway with a failed LAN took the active role back, and lost every trip

Found by a model tester who read the fix of L2.

- **Cause.** That fix made a standby forget the device of a wildcard `listen`, and with it the fault that had caused the takeover.
- **Fix.** Nothing is forgotten. Instead, such faults alone do not count as isolation, so the standby still replaces a silent partner.
- **Test.** `test_standby_keeps_the_lan_fault_of_its_wildcard_address`.
- **Cost.** If a standby's last device used an interface that is now unused, it shows `lan_down` and ranks accordingly until it is restarted or gets another device.
