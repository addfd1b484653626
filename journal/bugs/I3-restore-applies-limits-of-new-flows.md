# I3: a restore closed flows for limits that apply only to new ones

- **Found by** a model tester, who read the booking of receipts. The limit on processing time had the same effect in 0.6.0.
- **Cause.** The recovery searched routes for a displaced flow as for an open, and closed it after a refusal.
- **Fix.** `find_restored_placement` tests only links, bound and protection, as for a flow that keeps its routes.
- **Test.** `displaced_flow_gets_routes_although_a_new_open_would_be_refused`, with the limit on processing time.
- **Cost.** None.
