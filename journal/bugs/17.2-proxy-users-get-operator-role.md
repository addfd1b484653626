# 17.2: a proxy's users got its operator role

- **Found by** a model that read the documents of release 0.12.0.
- **Cause.** A proxy that serves a planner needs an `operator` certificate, and passed every request of a `--user` account on with it.
- **Fix.** The proxy parses the management requests of those accounts, and refuses an operator's command and any request that it cannot parse. Root and its own account can read its key, and keep the role.
- **Rejected.** A role for each account, which is a new feature. Limiting only a proxy with `--planner-socket`: one certificate may serve several proxies.
- **Test.** `user_account_reads_but_does_not_publish`.
- **Cost.** An operator who published as a `--user` account must use root, the proxy's account or a certificate of their own.
- **Remains.** Those accounts can still read as an `observer`, which a console behind the proxy needs.
