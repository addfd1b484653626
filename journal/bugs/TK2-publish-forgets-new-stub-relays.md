# TK2: a repeated `publish` exits 0 while a flow crosses a stub relay

A model tester found it in the fix of TI3, after 15,000 opens and closes and a restart of the planners. By reading, snapshots omit `new_stub_relays`.

Open: it was found too late for a fix or a test.
