# 14.2: fixed timeouts and page sizes stop the control plane behind a thin line

- **Found by** a model tester, on release 0.12.0. It includes X20.
- **How it showed.** Behind 64 kbit/s, a restarted relay never got its 600 flows back. Behind a busy 2 Mbit/s line, `flow list` always failed, and `status` called the leader `unreachable`.
  Behind 128 kbit/s, 600 opens of telemetry delayed another endpoint's trips by up to 14.6 s.
- **Cause.** Pages had 1,024 flows and requests 256 operations at any rate, under timeouts of 2 to 32 s. What expired half sent was sent again, behind what had been abandoned, in one FIFO.
- **Fix.** A timeout measures silence, sizes follow the path, and trips have their own channel and windows. [The design entry](../control-plane-limits.md) lists every call site.
  The three scripts now give 16 s, no failed list, and trips in 0.1 s with all 600 opens in 20 s.
- **Tests.** `control_limits.rs` of the simulator; the two tests of transfers in `transport.rs`; `list_outlasts_the_timeout_of_its_client_while_pages_arrive`; the two `refusal_for_overload` tests in `requests.rs`; the case `14.2`.
- **Cost.** A burst of opens that needs over 1 s of a relay's line is refused in part as overloaded, except for trips and alarms. A relay finds the path to its peers once more after each change of the link state. No format changes.
