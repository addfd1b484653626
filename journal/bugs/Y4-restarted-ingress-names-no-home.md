# Y4: a restarted ingress lost its first trips to an unconfirmed receiver

- **Found by** a model tester, before release. It is a regression of [K2](K2-two-receivers.md): 6 to 19 trips were `not_delivered`.
- **Cause.** At its boot the ingress counted the failed home as in service. It therefore proposed no egress, and waited for the advertisement.
- **Fix.** In the first 3 s of a boot, only the present link state decides.
- **Test.** `receiver_that_never_met_its_failed_home_gets_the_first_trip_of_a_restarted_ingress`, whose link state now follows the installation.
- **Cost.** In that time, the failure of one home restricts messages to the other until its advertisement.

## Trips that precede the link state

- **Cause.** The ingress had neither a link state nor an advertisement. After a restart of the egress, its route was `down` for 300 ms although it carried records.
- **Fix.** A failed home gives no key. Each ingress reports the homes for which it has one, and the sender names a home if no ingress can reach the other. A home without links is also left out while the other has just restarted.
- **Tests.** `restarted_ingress_delivers_before_it_learns_of_the_failed_home` and the two after it. The harness gave a restarted relay keys for crashed ones, and no longer does. The tester's two scripts pass.
- **Cost.** One entry in each status for a destination with two homes. A dual-homed sender needs this release's library; an earlier one waits 720 ms for a restarted ingress.
- **Rejected.** Naming a home whenever the link state shows the other down loses trips if both stall in turn.
