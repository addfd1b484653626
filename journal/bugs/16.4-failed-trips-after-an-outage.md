# Failed trips raised no alarm for 20 minutes after an outage

- **Found by** a model tester: five trips failed 20 s after a cleared cut, with no notification.
- **Cause.** The tracker only asked whether the circuit had had an outage, and not when.
- **Fix.** It keeps each outage's start and end, and an outage covers only a failure between them. The siblings: over 32 failed flows at one relay now have an alarm, and a cut gets a second `circuit_outage` while the first stands for one service.
- **Test.** `outage_covers_only_the_trips_that_fail_in_it`, `cut_has_an_alarm_of_its_own_while_one_service_has_a_fault`.
- **Cost.** A trip whose failure is recorded just after the clear gets an alarm of its own.
