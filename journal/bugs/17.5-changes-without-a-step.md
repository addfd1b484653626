# 17.5: two changes of 0.12.0 had no step in the changelog

- **Found by** a model tester.
- **A column `publisher` or `publishers` of the operator's own was refused.** Release 0.12.0 gave the first a meaning in multicast rows, and required it to be empty in all others. Those now refuse
  only an address in it, which would look like a filter. The test is `publisher_column_may_name_the_device_of_a_goose_row`.
- **A key that the changelog told the operator to set kept the earlier release from starting.** A release refuses unknown keys on purpose, and cannot be changed afterwards. The steps for going back now say to remove such keys.
  `upgrade plan --revert` does not know the hosts' files, so it does not name them.
