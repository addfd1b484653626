# `publish` exits 2 while a large version is on its way to the leader

- **Found by** a model tester, as a lead. Reproduced with 12,000 certificates, published behind a schedule of 160 kbit/s.
- **Cause.** The command's timeout of 15 s ignored the size, and the relay's request continued after it. Each of the relay's attempts
  also assumed 20 kB/s, so none could succeed on a slower path.
- **Fix.** Command and relay share one upload timeout, 16 s for each 20 kB. Within it, each attempt gets twice the time of the previous one.
  A small request first checks that there is a leader. That publication now exits 0 after 103 s.
- **Test.** `the_timeout_of_a_publication_grows_with_its_size`. The doubling has no automated test.
- **Cost.** If the planners fail during a large upload, the command reports that later.
