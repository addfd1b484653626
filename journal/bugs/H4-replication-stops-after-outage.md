# H4: after a one-way failure the leader waits minutes for a follower

- **Found by** a model tester, in an attempt to break the fix of E1. A follower could receive but not send for 35 s. After that, a fault of the
  other follower stopped admission in 5 of 11 runs.
- **Cause.** Each timeout in the outage doubled the next. The follower then received a large request, and its reply expired before the links returned.
- **Fix.** A datagram after 3 s of silence resets the timeouts, and cancels the requests that have a longer one.
- **Test.** `follower_catches_up_soon_after_its_replies_were_lost`. Without the fix it fails only for outages of over 45 s.
- **Cost.** On a slow line, the timeouts grow again after each outage.
