# A.10: eight lines of 2.048 Mbit/s no longer fit 40 ms (open)

- **Found by** the admission tests, when [11.1](11.1-stale-trips-on-policed-lines.md) was fixed. The least bound rose from 36.2 to 44.3 ms.
- **Cause.** An age may no longer be credited with a reverse cell's serialization. [The design entry](../ages-without-serialization-credit.md) shows that no protocol can tell a serializing line from a policed one.
- **Considered, and not built.** A `min_latency_ms` above `latency_ms` could state the serialization without a new column. But a later plan with smaller cells would then make the declaration false, and deliver stale trips again.
  A column that says only that the line serializes is sound, and is a feature.
- **Test.** `a_trip_crosses_eight_e1_lines_in_40_ms` is the expected failure.
