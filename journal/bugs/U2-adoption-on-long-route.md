# U2: the move to a circuit expired trips on a long route

Found by a model tester on 0.6.0. Two or three trips failed on a route of 26 ms with a bound of 40 ms.

- **Cause.** The fix of Q6 held new frames for half of the bound, whatever the route needed.
- **Fix.** The wait is also limited to two thirds of what the latest confirmation's round trip leaves of the bound.
- **Test.** `wait_for_the_previous_flow_leaves_time_for_the_route`, which checks only the formula, and the tester's script.
- **Cost.** A much faster circuit can overtake more frames of a long old route; they fail with an alarm. The API gives no delay of the new route, which would remove that.
