# The shape of the generated grid

**Problem.** Every generated grid must admit all trips and alarms with full protection, and a tenth of the
trips must cross 8 hops and 8 ms, at 18 relays as well as at 1,000. A refusal counts as a missed trip, so a
generator that is only usually feasible would make the main figure meaningless.

**Options.** The first two were rejected on paper, not built.

1. Scale 63 sites in proportion. 24 relays then have 4 sites, and no pair is 8 hops apart.
2. A ring. Where one route has 8 hops, the other has the rest of the ring: 14 or more at 24 relays, which
   does not fit in 40 ms with about 2.5 ms of fixed allowances a hop.
3. Two planes (chosen). Each site has a gateway in each plane, each plane is a tree, and the planes share no
   conduit, so disjoint routes exist by construction. A backbone of 9 sites gives exactly 8 hops, and a cross
   link is added only if it does not shorten that distance.

**Two planes were too few.** After a backbone relay crashes, its twin is a cut vertex. In the first 400-relay
simulation, 4,631 of 4,952 affected alarms and 190 of 397 trips could never regain protection, so the run said
little about restoring 3,000 flows. Grids of 36 relays or more now have a third plane. Smaller ones cannot
afford it and 8 hops together; restoration figures count restored and unrestored flows apart.

**Link rates.** The load is planned on 1 Gbit/s links, and each leased link then gets a standard rate a few
times its cover. A rate equal to the cover makes serializing one slot take a whole period at every hop.

**Wrong guess.** Planning inside the generator was expected to be cheap. With the first dimensioning code it
took 4 s at 24 relays and 149 s at 400 (on a busy machine), and every test waited for it.

**Files as people save them.** 416 differently saved copies of the eight files found three kinds of silent misreading, all
fixed. A conduit name in decomposed Unicode became a second group, which would have granted "full" protection
over a shared conduit; letter case and a misspelt `shared_risk_group` header had the same effect. `trip.` and
full-width letters became the class `other`. A `Total` row became a site.
