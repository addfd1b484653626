# 10.3: the report suggested more than its leak test had covered

**How it showed.** The demo's plots shaded only the last storm, which the leak test never saw, below a green sentence that no test could tell "the storm" from calm. That sentence stayed green above a red P1.

**Fix.** Blocks are colored only if the leak test has a verdict on them, and every other storm is grey. The sentence names the seconds that were tested. No headline is green in a failed run, and lines below it name
the violated promises and explain late cells and misses.

**Tests.** `only_the_blocks_of_a_leak_test_with_a_verdict_are_shaded_as_tested` and `headline_is_not_green_above_a_violated_promise_and_explains_it`. A model looked at a passing and a failing page in Chromium.

**Remains.** The demo's first sentence is red although every trip arrives, because its crashes cost messages of other classes that no promise covers. A line now says so.
