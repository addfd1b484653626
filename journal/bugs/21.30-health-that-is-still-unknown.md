# 21.30 and 21.31: two places that still show an unknown circuit as healthy (open)

- **Found** while [one function](../circuit-health.md) was given a circuit's health.
- **21.30.** A gateway's metric `healthy` is 1 from its start until an unheard publisher is overdue, although the circuit is `unknown`. And `events --state-directory --flow SERVICE` prints only a hint.
- **21.31.** If a home relay's disk is replaced while the gateway of a service in its own file is dead, the console shows that circuit by its routes.
- **No fix was tried,** and neither has an expected-failure test.
