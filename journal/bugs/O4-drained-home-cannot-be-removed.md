# O4: the removal of a drained home relay is refused

- **Found by** a model tester, who followed the manual. The refusal advised the drain that had just exited 0.
- **Cause.** A protected flow keeps its route at a draining home, and a version could break no route.
- **Fix.** A route at a draining home may break if its destination keeps another. The leader also requires that one to be in service.
- **Test.** `drained_home_is_removed_without_force_unless_the_other_home_is_down`.
- **Cost.** None.
