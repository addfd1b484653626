# 1.4: a restore closes flows for routes that they have left

- **Found by** a model tester (`operator/restore_closes_flow_that_left_shrunk_link`): 8 of 10 healthy trip flows were closed.
- **Cause.** The adoption of the relays' version tested the backup's routes, before the leader had asked for the current ones.
- **Fix.** The adoption closes only forbidden flows, and marks those that do not fit. The leader tests a marked flow once its source's
  homes have reported, searches other routes if it must, and closes it only if there are none.
- **Test.** `flow_survives_although_its_routes_in_the_backup_exceed_its_bound`, with running and with restarted relays.
- **Cost.** `restore` prints the flows at risk, and the leader's log names those that it closes. A link stays overbooked, and admits nothing, while the
  ingress of a marked flow on it is unreachable.
