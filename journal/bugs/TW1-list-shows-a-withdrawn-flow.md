# TW1: a list shows a flow that its open then replaces (open)

- **Found by** `check_flow_identity` in the plan `setup-storm`, once among 12,090 grants, with stalls of up to 79 ms.
- **Showed as** a list with the flow `down` under one identifier, 350 ms before its open returned it `protected` under another.
- **Probable cause:** the withdrawal of [K9](K9-grant-starts-degraded.md)'s fix. A list that the leader answers first prevents a withdrawal, but one that it answers while the withdrawal's close commits still shows the flow. Not confirmed.
- **No fix was tried,** and it has no expected failure. Omitting withdrawn flows from `list_flows` is the likely fix. The check is unchanged.
- **K9's fix stays,** because a grant with weaker protection is worse than an outdated identifier in a list.
