# 22.21: a restarted relay refused the opens of existing flows as overloaded

- **Found by** a model tester, before the release of 0.14.0.
- **How it showed.** A relay behind 200 kbit/s and its application restarted together. Of 529 repeated opens, 338 were refused, although their flows existed. Release 0.12.0 granted all.
- **Cause.** The relay refuses an open that has waited 1 s for its line, unless the flow is installed. During the registration it is not installed yet.
- **Fix.** The relay refuses nothing for its line until it has read its flows.
- **Test.** `no_open_is_refused_for_overload_before_the_relay_has_read_its_flows`.
- **Cost.** During a registration, excess opens wait, as they did in earlier releases.
