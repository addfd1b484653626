# N2: a cancelled close ended the flow of a later open

**Found by** a model tester, on real processes.

**How it showed.** A flow disappeared after `open_flow` had returned it. A cancelled open likewise outlasted a close.

**Cause.** The library kept retrying a request whose future was dropped, with each new epoch and generation.

**Fix.** An open or close first ends the client's cancelled opens and closes of that name as a timeout would, which raises the request epoch.

**Test.** `cancelled_request_is_not_repeated_after_the_opposite_request`.

**Cost.** One commit of the epoch. The endpoint's other opens in progress are repeated.
