# V3: after a restore with one dead relay, every version was refused

- **Found by** a model tester, on 0.6.0. Even the version that replaces that relay's hardware got "would exceed its bound".
- **Cause.** A flow whose home has not reported keeps the backup's routes, although a later version has broken their bound. Each publication tested them again.
- **Fix.** A restored flow that is still untested, and already exceeds its bound, does not refuse a version for that.
- **Test.** `restored_flow_of_a_dead_ingress_blocks_no_version`.
- **Cost.** None. The flow's true routes are tested when its home reports.
