# 15.3: planned schedules of 64 links missed the 1 ms

- **Found by** a model tester, on release 0.12.0. An idle relay sent at least 16% of its slots late, in every second.
- **Cause.** All links with a period under 4 ms share one window. The relay's estimate for it was over 1 ms, against its limit of 700 µs, and neither the plan nor `publish` knew that limit.
- **Fix.** The estimates moved to the model, and a window's work is a further limit of each host, beside its slots, bytes and cells. The plan lengthens the periods that matter least until the limit holds.
  `configure` and `publish` refuse a version that newly exceeds it, by the code of the other limits.
- **Option that lost.** The relay's whole estimate includes 1.6 µs for each KiB of a fill, which is an upper limit. With it, 200,000 cells a second on five links would be refused, which a relay sustains. The limit counts only links and cells.
- **Test.** `slots_of_64_links_are_spread_over_windows_or_refused`.
- **Cost.** Beyond 43 links, some get a period of 4 ms; with 200,000 cells a second at 2 ms, beyond 20. A `speed_percent` above 100 raises the limit. The plan of the generated grid of 400 relays is unchanged; its fullest window has 386 µs.
- **Not followed.** The tester's lead from radial corridors of 22 relays on 30 cores.
- **Open.** On the final build, the script failed beside other scripts, with 2.6 to 4.4% of the slots late against its limit of 2%. Alone it passed with 0.7 to 1.5%, and its control had none. So 700 µs is still too much for one window.
