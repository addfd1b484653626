# K16: online flows took the room of planned replacements

**Found by** the project's own measurements; a model tester reproduced it on release 0.5.0.

**How it showed.** Online trips filled the links. After a transit crash, circuits stayed `degraded` although the plan had a replacement for each.

**Cause.** The room was planned but unknown to admission, and repairs ran in order of identifier, which puts circuits last.

**Fix.** The leader computes, for each link, the most that the trips' replacements for one failure demand, and setups must leave that. The plan's
replay of setups does the same. Circuits are repaired before the online flows of their class. A replacement that waits for a hold time keeps its
links (see 2.9).

**Tests.** `online_flows_leave_room_for_the_planned_replacements_of_trips`, `circuits_precede_the_online_flows_of_their_class`.

**Cost.** Fewer online flows fit where the forecast is exceeded. A new leader decodes every circuit before its first setup.

**Limit.** The room of other classes' replacements is not kept, since the plan shares it with setups during a failure. A `down` flow keeps its routes,
so that it resumes with its relay, and they can block other repairs.
