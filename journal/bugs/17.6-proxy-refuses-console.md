# By the manual, a proxy refused the console's account

- **Found by** a model tester, who followed the deployment guide on a site computer.
- **Cause.** The manual named only `users.csv`, which a proxy does not read. Its `--user` then gave the console the certificate's `operator` role.
- **Fix.** `--user` has been limited to `observer` since 0.13.0. The deployment guide and the monitoring page now add the console's account to it.
