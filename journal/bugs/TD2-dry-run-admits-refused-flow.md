# TD2: `plan --dry-run` admitted flows that the idle grid refused

- **Found by** a model tester, on release 0.7.0. The grid also blamed the deadline for some of them.
- **Cause.** The dry run did not reserve the capacity of planned replacements. The search that explains a refusal is bounded, and missed routes that the ordinary search finds on idle links.
- **Fix.** The dry run reserves it. A refusal names the deadline only if the ordinary search fails on idle links too.
- **Test.** `dry_run_leaves_the_capacity_for_replacement_routes_and_names_a_link`.
- **Cost.** One more search for each refusal for a deadline.
- **Wrong guess.** That only split routes were missed. Trips, which are never split, had it too.
