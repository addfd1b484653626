# Missed trips on contended hosts

**Question for 28 hosts.** Release 0.8.0 missed 48% of its 8-hop trips on 27 contended two-core hosts. Replaying those hosts' stalls on one 32-core machine
reproduced its false clock pauses, but not its misses. Where does the time go on real hosts, and who discards the trips? The ladder needs one host for each
of its 27 relays, because the stalls of separate hosts are the subject, and one for the clients.
