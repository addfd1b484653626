# L1: behind an output firewall, a UDP service delivered nothing

Found by a model tester who read the fix of 1.15.

- **Cause.** That fix sends no datagram to an unresolved neighbor, and only an empty datagram to port 9 started the resolution.
- **Fix.** If the host refuses that datagram, one data datagram starts the resolution, with `device_error` if it has to wait.
- **Test.** `test_firewall_that_refuses_the_discard_port_stops_no_datagram`.
- **Cost.** Behind such a firewall, that one datagram can reach a returning device up to 3 s late. The alarm says so and gives the remedy.
