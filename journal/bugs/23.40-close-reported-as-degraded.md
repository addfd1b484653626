# 23.40: a sender was told `degraded` during its own close

- **Found by** a storm on 30 hosts. Its report said that 16,868 of 19,464 flows had lost their protection for good. Over 13,000 of them had met no fault.
- **Cause.** The two homes of a source remove a closed flow at different times. The client library already ignored the removal at both while its close was in progress, but reported the first as the loss of a route.
- **Fix.** While its close or replace awaits an answer, a session reports no state once a home has removed the flow. If the request fails, the state is reported then. The gateway and the Python client use the same library.
- **Test.** `removal_at_the_first_home_is_reported_only_if_the_close_fails`.
