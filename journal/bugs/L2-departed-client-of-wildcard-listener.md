# L2: a departed client of a wildcard listener disabled the gateway

Found by a model tester who read the fix of 1.14. A laptop used the listener once, and its unplugged port then caused or prevented a takeover.

- **Cause.** The route to the last device was watched without end, also on standby.
- **Fix.** Only open connections and a device that stopped answering count, one working route suffices, and such a fault alone does not keep a standby from replacing a silent partner.
- **Test.** `test_departed_client_of_a_wildcard_listener_is_not_watched`.
