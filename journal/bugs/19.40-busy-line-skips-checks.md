# 19.40: on a busy line, `publish` skipped its checks of keys and paths

- **Found by** a model tester, on release 0.12.0.
- **How it showed.** A site's event log was exported over its line of 64 kbit/s. `publish` gave the link a pre-shared key that the site lacked, and exited 0. The link ended 55 s later.
- **A second form.** The survey also completed a version while a relay behind a loaded 128 kbit/s line was still downloading it. Changed circuits switched without that relay, and lost 200 of 400 trips; now 0 of 420.
- **Cause.** Each check took a query without an answer in 2 s for a stopped relay. The survey of the rollout did the same, so the exit status ignored that relay too.
- **Fix.** Only the link state shows that a relay is stopped. A check waits up to 8 s for a relay with links in service, and then refuses the version. The survey counts such a relay as outdated.
- **Sibling call sites.** The checks of relay keys, pre-shared keys, planner keys, update paths and the planners' access, and `survey_relays`.
- **Test.** `silent_relay_with_links_in_service_is_not_taken_for_stopped`.
- **Cost.** Behind a backlog of over 8 s, such a version is refused until the line is less busy. A relay that hangs in service keeps `publish` from exiting 0.
