# TN6: a standby without a relay took over every 2.6 s

- **Found by** a model tester. It reported 777 of 777 trips as lost, although its partner, which had `lan_down` on a lesser service, delivered them all.
- **Cause.** The comparison of LAN faults ignored whether the standby has a relay.
- **Fix.** It replaces a partner that claims the active role only if it has one.
- **Test.** `standby_replaces_a_partner_with_more_lan_faults_only_if_it_has_a_relay`.
- **Cost.** A standby connects 500 ms after it has become one, so such a takeover cannot come earlier.
