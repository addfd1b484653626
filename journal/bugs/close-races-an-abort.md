# A repeated open undid a close that raced an abort

- **Found by** a model tester as a lead in `finish_abort`, and shown with real planners in virtual time.
- **How it showed.** An egress failed during an installation, and a close arrived within the next commit. The close reported that the flow was open.
  The only open was then granted, and its flow stayed.
- **Cause.** The close followed the abort in the log, so it changed nothing and left no tombstone. The leader ignored that result, and had the open repeated.
- **Fix.** A close whose command had no effect is repeated too. It then closes the new flow, or truly finds none.
- **Test.** `close_that_races_an_abort_reports_no_flow_that_the_open_never_got` failed before, at a delay of 6 ms.
- **Cost.** One more round trip for such a close.
