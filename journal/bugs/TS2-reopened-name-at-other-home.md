# TS2: a name that is reopened at the other home overtakes its closed flow

- **Found by** a model tester, on real processes. It is the rest of [TM4](TM4-reopened-name-overtakes.md), and no regression.
- **How it showed.** A flow without protection sent a burst and was closed. A client that reached only the source's other home opened the name, and its message arrived in the middle of the burst.
- **Cause.** A home knows only its own messages of a closed flow, and a sender does not wait for a home at which none of its routes starts.
- **Open.** No fix was tried. The homes would have to exchange the time by which a closed flow has drained, or every such open would wait for the largest bound.
- **Test.** The expected failure is `name_that_is_reopened_at_the_other_home_keeps_the_order_of_messages`.
