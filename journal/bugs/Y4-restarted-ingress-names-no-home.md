# Y4: a restarted ingress lost its first trips to an unconfirmed receiver

- **Found by** a model tester, before release. It is a regression of [K2](K2-two-receivers.md): 6 to 19 trips were `not_delivered`.
- **Cause.** At its boot the ingress counted the failed home as in service. It therefore proposed no egress, and waited for the advertisement.
- **Fix.** In the first 3 s of a boot, only the present link state decides.
- **Test.** `receiver_that_never_met_its_failed_home_gets_the_first_trip_of_a_restarted_ingress`, whose link state now follows the installation.
- **Cost.** In that time, the failure of one home restricts messages to the other until its advertisement.
- **Remaining.** Trips that precede both the link state and the advertisement. The tester's script lost 10 in one of three restarts, against losses in six of six before. `restarted_ingress_delivers_before_it_learns_of_the_failed_home` is the expected failure.
