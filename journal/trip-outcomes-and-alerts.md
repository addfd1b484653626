# Trip outcomes, their record and their alerts

## Healthy trips counted as unconfirmed

The report was about one race: a dual-homed receiver acknowledges the first copy to both homes, once, and the slower
home gets that acknowledgement before its copy. I fixed that in the recorder, and the new suite with a real Prometheus
passed. Running the same suite on 0.3.0, only to see it fail, gave 98 unconfirmed trips of 200 at the slower
egress, but also 5 at a relay that was only an ingress. There were three causes:

| Cause | Fix |
|---|---|
| The acknowledgement precedes the copy at an egress | The recorder keeps unmatched acknowledgements for the bound plus 1 s |
| The sender exits at its first confirmation, and the recorder saw only receipts that went to a client | The ingress also emits a receipt that has no connection |
| The receipt precedes the message at an ingress, whose client socket was read late | The claim keeps up to 64 early confirmations |

The second explains at most the last trips of a run; the count of 5 led to the third. Acknowledging every duplicate
would have fixed the first and third at once, but adds a request for each dual-homed message.

## Alerts across gaps

`increase(x[5m])` sees no rise across a gap of over 5 minutes, which is what an unreachable relay causes.

- `last_over_time(x[1d] offset 5m)` would read 5,760 samples for each series in each evaluation. Not used.
- Exporting the last counts from the console would not survive its restart, and breaks its rule that stale data is absent.
- Chosen: a recording rule `x or last` that refers to itself. It costs one sample an evaluation. A restart during the gap can
  return with the old count, so any failure at a restarted relay also raises the alert. The price is a series that outlives a
  removed relay until Prometheus restarts.

The false gateway alert came from `x unless x offset 5m`, which took a missed scrape for the birth of the series. The same
rule fills that gap, but must fall to 0 when the gateway answers without the series, or an equal count after a restart is missed.

## Damage in the event log

The reader took the first zero byte for the end of a torn write, and the writer truncated there. A zeroed sector and a
power loss look the same at the end of a file, and both have lost rows, so both now give a `gap` row and nothing is removed.
Lines are also split at zero bytes, because a sector can replace exactly the newline next to an intact row; a test zeroes
512 bytes at every offset. A changed digit stays valid JSON, so rows got a CRC-32 as a further member. That needs no new
format version: both releases read both kinds of row.
