# 12.5: an edit of `users.csv` disconnected every planner

- **Found by** two model testers, on release 0.12.0.
- **How it showed.** The rows of the planners' proxies were deleted, and `publish` exited 0. No planner led afterwards, so no version could undo it. If the rows only lost the `operator`
  role, the planners stayed connected, and the grid failed at the next restart of the proxies.
- **Cause.** Only a planner's relay knows the identity of its connection, and no check asked it. The relay tested the role once, when the connection started.
- **Fix.** If a version removes an operator's certificate or changes the accounts of a planner's host, the publishing relay sends that part of it to each planner's relay, which answers
  whether its planner could still connect. A lost planner needs `--force`, and a connected majority must remain in any case. No answer counts as no confirmation.
  A version that leaves no operator at all is refused too. Both streams of a planner's connection end when the access table takes its role.
- **Rejected.** Asking for the identity and judging it at the publisher: only the planner's host can resolve an account's name. Exempting planners from `users.csv`: a proxy could then never be revoked.
- **Tests.** `tests/operator_access.rs` of the command line.
- **Cost.** One query to each planner's relay for such a version. It is refused until most of those relays run 0.13.0, and while most planners are disconnected.
