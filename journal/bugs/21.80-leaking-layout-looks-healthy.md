# 21.80: a relay in a layout that leaks looked healthy

- **Found by** the review of the known issues of release 0.12.0.
- **How it showed.** `flatwire status` began with `ready` in every layout. A later line counted clients without a proxy. Nothing named one core, normal priority or `work_us = 0`. The pages on gateways and Python never mentioned a proxy.
- **Cause.** The tick decided whether to pad, and told nobody.
- **Fix.** One function, `find_unpadded_cause`, decides the padding and the report. The first line of `status` ends with `its links can reveal its load`, a further line names the cause, and `--json` has `can_reveal_load`.
  The tutorial, the example files and the pages on gateways, clients, planners and the console say where each must run. **This closes no leak.**
- **Option that lost.** A host fault would also reach the console. But it raises an alarm that never clears, which hides real faults in `flatwire_relay_faults` for a user who has accepted the layout.
- **Tests.** `only_a_real_time_pacer_with_its_own_core_permits_padding`, and the first line in `routine_changes.rs`.
- **Cost.** A script that compares the whole first line sees the suffix; the exit status is unchanged. Another relay's cause crosses a link only from cluster version 5 on.
