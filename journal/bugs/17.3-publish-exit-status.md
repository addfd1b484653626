# 17.3: `publish` exited 0 over a link that it stopped, and refused to delete a service

- **Found by** two model testers, on release 0.12.0, and by a model that read the journal.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A changed `dscp` stopped a link, and the exit status was 0 | The check listed the fields that count as a change | It lists those that do not: the risk groups and a drain | `any_change_of_a_link_but_its_groups_is_checked` |
| A repeat after a killed run checked no link | The changed links were stored only after a failure | They are stored before the commit | None |
| A repeat from another directory checked no link | A missing record counted as no change | Without a record it checks every link. A completed `publish` leaves an empty one | `tests/known_issues/operator/repeated_publish_checks_no_link.py` |
| Deleting a flow's last service needed `--force` | Its derived policy rule went with it, and the leader tested the policy for a circuit that the version removes | Such a circuit is closed without `--force`, from cluster version 2 on | `circuit_is_removed_together_with_its_rule_without_force` |

- **Cost.** A version that changes only a link's capacity, `mtu`, `dscp` or pre-shared key takes 1.5 s longer.
  A repeat without the record exits 1 while any link is out of service.
