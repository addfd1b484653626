# GU3: healthy devices raised alarms

Found by a model tester on 0.9.0.

| Case | State | Test |
|---|---|---|
| A bridge's unplugged port raised `lan_down` for a `connect` device behind another port | Fixed. The gateway asks the bridge's forwarding table, in which the kernel deletes the entries of a port without carrier. Its own ARP requests keep the entry fresh | `test_unplugged_bridge_port_concerns_only_the_device_behind_it` |
| Other sources of a group raised `message_rejected` from 2.5 s after the start until a listed publisher was heard | Fixed. One deadline now serves this alarm and `device_silent` | `publisher_that_was_never_heard_has_twice_its_max_time` |
| A publisher with a MaxTime over 10 s raises `device_silent` once after a start | Fixed if `max_time_ms` states it. Open otherwise | `publisher_with_an_unstated_long_max_time_is_not_silent` is the expected failure |
| A bridge's unplugged port raises `lan_down` for a GOOSE service, or one with only `listen` | Open | `test_unplugged_bridge_port_without_a_subscriber_raises_no_alarm` is the expected failure |

The open cases were rejected by argument:

| Option | Why not |
|---|---|
| Wait 60 s for a publisher's first frame | A mistyped group would stay unreported six times as long, and the 10 s are a promise. Before its first frame, nothing on the LAN states a publisher's MaxTime |
| Require only the ports on which the bridge has learned an address | A subscriber need never send, and a laptop that was unplugged has sent. A trip for the former would be confirmed, which is [8.2](8.2-physical-port.md) again. Naming the port as `interface` avoids the alarm |

**Cost, and its repair in 0.11.0.** A spare device that is not among `publishers` was named only after 10 s instead of 2.5 s, if the listed one was never heard, so its trips of those 7.5 s were lost with no alarm.
Going back to 2.5 s would bring back the false alarm. A spare repeats as often as the device that it replaces, so the unlisted frame's own `timeAllowedToLive` now sets the deadline, from 2.5 to 10 s.
A new state has a short one, so every lost trip is named from 2.5 s on. The false alarm remains only if a faster source shares the group of a slow publisher, and `max_time_ms` removes it.
The test is `frame_of_a_spare_device_is_reported_after_its_own_time_to_live_and_at_least_2_500_ms`.

**Fixed in 0.12.0: a neighbor was taken for a spare.** Rows of `services.csv` often share a group. While one row's publisher was silent, each frame of the other rows' publishers raised `message_rejected`,
although their own services carried them. A source that any service lists is now no spare. `test_publisher_of_another_service_is_not_taken_for_a_spare_device` fails on 0.11.0.

## The rest holds for any gateway

Each open case is a pair of runs with equal inputs, in one of which another promise requires the alarm.

| Healthy run | Faulty run with the same inputs | What requires the alarm |
|---|---|---|
| An unused bridge port is unplugged | The port of a subscriber that never sends is unplugged | A frame that misses its device is not confirmed silently |
| A publisher's first frame comes after over 10 s | It is absent | A silent publisher is named within 10 s |
| The same after 2.5 s, beside an unlisted source | That source is its spare | A spare's frames are named from 2.5 s on |

Only the configuration can separate the runs, which `interface` and `max_time_ms` do. Naming only a spare's *new* states before 10 s would remove the third alarm for steady sources.
It was left out, since a trip from just before the gateway's start would then be named 7.5 s later than today.
