# 22.22: a short burst of opens on a thin line was refused in part

- **Found by** a model tester, before the release of 0.14.0.
- **How it showed.** Behind 50 kbit/s, 7 of 60 and 43 of 100 simultaneous opens of telemetry were refused as overloaded. Release 0.12.0 granted all, in 3 and 8 s.
- **Cause.** Earlier releases refused nothing below 128 queued instructions, and the changelog advises clients to stay below that. [The new rules](../control-plane-limits.md) lowered that count to 10 on such a line, and the relay's own rule had none.
- **Fix.** The leader's count is 128 again, and the relay refuses nothing while at most 128 operations lack a result. Trips have their own windows, so that queue does not delay them.
- **Test.** `short_burst_of_telemetry_opens_on_a_thin_line_is_granted_whole`.
- **Cost.** Under a lasting overload of a 64 kbit/s line, a granted open other than a trip can wait behind 128 others, about 4 s.
