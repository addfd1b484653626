# 1.10: an admitted burst detaches its receiver

- **Found by** a model tester (`clients/receiver_reconnect_loop`).
- **Cause.** The limit of 16 MiB of unread events was unrelated to admission.
- **Fix.** The limit grows by the client's recent admitted traffic.
- **Test.** `admitted_burst_above_16_mib_does_not_detach_its_receiver`.
- **Cost.** Relay memory for that traffic.
