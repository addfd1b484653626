# The storm on small hosts

**Problem.** The brief's own test is a storm on 400 small machines, with rate-limited links and an observer. Release 0.5.0 missed 12% of the trips in it, with neither limits nor captures.

## Questions for a cluster

One machine cannot answer these, because its processes share one scheduler and have no network between them.

1. How do such hosts stall today? Changes to ages and copies must be judged on recordings that they were not tuned to. Six recordings of 45 s, on the 28 hosts of the ladder.
2. Do the flood, the tighter ages and the standby sender cut the missed trips on real hosts, with and without proxies? The ladder, alternately with release 0.9.0 and between two runs of the floor.
3. Does the whole script work, and does the storm meet its targets on 27 hosts? Only then on 100.
