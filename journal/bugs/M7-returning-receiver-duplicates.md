# M7: a returning receiver took its successor's trips

**Found by** a model tester, before release. It is a case of [K2](K2-two-receivers.md) with all links working.

**How it showed.** A replaced receiver returned at the home that its successor did not reach. Both took the trips of the next 20 ms.

**Cause.** A home held messages only for a session of which it had a record. It forgot the other home's query if it had none.

**Fix.** A home stores the session that the other one has named. It holds the messages of any session that started earlier, until the check has ended. A home repeats its query when the other restarts.

**Test.** `receiver_that_returns_to_a_home_without_its_record_takes_nothing_from_its_successor`.

**Cost.** One entry for each endpoint, and one exchange after each restart of a home.
