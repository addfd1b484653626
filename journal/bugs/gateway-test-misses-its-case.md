# `test_old_flow_is_requested_again_as_soon_as_its_replacement_is_refused` missed its case

- **Found by** three full CI runs. The test had been written on 2 hops, and timed out on 8. No run showed a fault of the gateway.
- **Causes,** all in the set-up `fill_links_after_probe`:
  1. Serial opens outlasted the timeout of the close that the proxy held. They now run in batches.
  2. Links that refused another 40 ms trip still admitted the changed 1 s flow. That flow now has four times the rate.
  3. After a refused probe, the repeated open started the fill. Only the close does now.
  4. On 16 or more cores, after the file's other tests, the fill ended one flow earlier at another link, and the new flow was apparently still admitted. A third CI run failed so. The test now runs first. Why that state differs was not traced.
- **Wrong guess:** that the first cause was the only one. It was the only one on 8 cores.
- **Failed attempt:** filling with flows of the tested contracts took up to 23 s, against the close's 15 s.
- **The assertions are unchanged.** TE1's expected failure shares the set-up.
