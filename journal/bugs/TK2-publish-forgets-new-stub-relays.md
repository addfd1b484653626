# TK2: a repeated `publish` exits 0 while a flow crosses a stub relay

A model tester found it in the fix of TI3, after 15,000 opens and closes and a restart of the planners. By reading, snapshots omit `new_stub_relays`.

- **Cause.** That, and they omitted the flows that the version had closed.
- **Fix.** The image stores both. This is ledger format 6.
- **Test.** `ledger_image_keeps_the_new_stub_relays_and_the_closed_flows_of_its_version`.
- **Cost.** One migration. A migrated snapshot names neither.
