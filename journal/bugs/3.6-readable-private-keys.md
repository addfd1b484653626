# 3.6: private keys that anyone could read went unnoticed

Found by a model tester, who left keys with mode 0644 as a careless restore does. Nothing checked a key file's mode.

Each reader of a node, authority or TLS key now refuses a file that other accounts can read, and names the remedy. A file of root's may be
readable by its group, which is how service managers pass credentials. Cost: such a node no longer starts until `chmod 600`.
Test: `key_that_others_can_read_is_refused_with_the_remedy`.
