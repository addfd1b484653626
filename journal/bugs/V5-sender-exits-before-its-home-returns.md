# V5: a lost trip is not recorded if its sender exits before its only home returns (open)

- **Found** as a limit of the fix of [V5](V5-trip-alerts-disagree-with-sender.md).
- **How it shows.** A trip is lost in a crash of its source's only home. The sender gets `unconfirmed`, and exits before the home restarts. The event log has only the `gap` row, and `FlatwireTripFailed` does not fire.
- **Cause.** The pending report exists only in the sender's memory.
- **Fix.** None. The report needs durable storage, or a recipient other than the home.
- **No exact fix exists with a library that stores nothing.** Take two runs with the same crash and exit. In one the sender wrote a trip that the home never read, and in the other it wrote none.
  The home is the sender's only peer, so afterwards all disks and surviving processes are equal in both. An alert for the first also fires for the second, and so for every crash of a home. The `gap` row records just that much.
- **Test.** `lost_trip_is_reported_although_its_sender_exits_before_the_home_restarts` is the expected failure. It checks the reports of all clients, since its harness has no event log. A fix in the relay alone needs another test.
- **Considered for 0.13.0, not built: durable reports.** The library has no directory of its own, so this needs a new option, and a synchronous write before each trip to cover a sender that crashes.
  It would not cover the row either. If no client of the endpoint starts on that host again, nobody reads the file, and the two runs above are still equal for every relay.
- **An alert from the other end** fails in the same way: no copy of a trip that the home never read has reached the destination.
