# Z1: a relay of 0.6.0 links to 0.7.0, and cuts others off from the planners

- **Found** by a model, at the first run of the plan `upgrade` from 0.6.0. It was never released.
- **How it showed.** Every link of the forgotten relay was in service, no fault named a release mismatch, and an upgraded neighbor had no leader after 40 s.
- **Cause.** The control protocol's version was raised and the link protocol's was not, so the two releases linked but could not exchange control messages.
- **Fix.** The link protocol is version 5.
- **Test.** The plan `upgrade`, which `.ci/suites/upgrades.sh` now runs.
- **Cost.** None: the upgrade already stops the whole grid.
