# 20.11: a stopped planner's key could not be replaced during an upgrade

- **Found by** a model tester, before the release. The fix of [19.40](19.40-busy-line-skips-checks.md) had introduced it.
- **How it showed.** The planner's relay ran 0.12.0. `publish --force` at an upgraded relay exited 2, and blamed a busy link.
- **Cause.** The check asks that relay whether the planner is connected. Release 0.12.0 answers an unknown request with no bytes, which counted as silence.
- **Fix.** `query_running_relay` treats that answer as no information. The check of the planners' access still counts it as no confirmation.
- **Test.** `empty_reply_to_an_unknown_request_is_no_error` covers the decoding. Only the tester's script ran two releases against it.
