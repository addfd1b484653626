# Alarms in one place, and a console for others

Each gateway had its own syslog and event stream, and a cut showed there as `flow_down`, `peer_lost` and more, at both ends. The console had no authentication.
Options were rejected by argument unless they have numbers.

## How an alarm reaches the console

| Option | Verdict |
|---|---|
| A TCP service from the console to each gateway's `/alarms` | A row and two circuits for each gateway, and nothing for relays |
| A queue of events at the home relays, read with a cursor | A lost clear leaves an alarm forever. Two homes and a pair need their duplicates removed |
| The gateway leaves its whole list at both homes; the report has a digest, and the console fetches a changed list | Kept. Any of the three can restart. A quiet relay's report grows by two bytes |

An ended alarm stays in the list for 5 minutes, so one that falls between two polls is still sent. Putting the lists into the reports was too slow on paper:
10 kB from each of 400 relays is 10 minutes at the console's rate, just when it matters.

## One alarm for a cut

The source's relays cannot report a cut that separates them from the console, so the console derives that outage from the link state: one end is reachable and the other is not.
The far gateway's `flow_down` and `peer_lost` arrive only after the repair. They are dropped if their circuit has had an alarm since they began, and else become that alarm.
An alarm ends only on fresh data.

On the tutorial's grid, a 10 s cut gave each circuit one `raised` and, 10.03 s later, one `cleared`, at rsyslog over TCP and UDP and at snmptrapd. The two links, and each service's
`message_failed` and `device_silent`, have alarms of their own. I left those in: they say which frames were lost, and dropping them would depend on the order of the polls.

## SNMP and syslog

`async-snmp` sends SNMPv3 traps with USM; `rasn-snmp` has only the types, which would leave the key localization and encryption to this project. A receiver drops a trap whose `snmpEngineBoots` is
below one that it has seen, without a sign to the sender. A stored count fails with a lost disk, and one from the wall clock with a reset clock, so the console takes the larger.
The `syslog` crate formats the line. Its TCP writer blocks and has no framing, so the transport is tokio's.

## The alert that every plan fired

`FlatwireLinkNearlyFull` fired above a reserved share of 80%, which both leased lines of the tutorial exceed from the start: a plan buys no more cover than it needs. A threshold relative to the
share at the start would fire when the forecast's online flows open. `FlatwireFlowRefused` replaces it. That gives no advance warning; the metric remains for a rule of one's own.
`FlatwireScheduleMissed` and `FlatwireTripSlow` still fire on a host that stalls, as they should.

## Logins

| Option | Verdict |
|---|---|
| Client certificates, as at a relay | Each operator's browser would need one installed |
| A form and a session cookie | Gives a logout, but needs sessions and a second method for Prometheus |
| HTTP Basic over TLS, with Argon2 | Kept. The console is read-only, and Prometheus has it built in |

A verified password is remembered as a MAC, so only a login pays for the hash, and wrong ones delay no one who is logged in. Locking an account would let anyone lock an operator out.
A row for each failure would let a flood evict the record of who published what, so a relay stores at most 33 in 10 minutes.
