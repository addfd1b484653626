# Y7: a stall of all planners takes a circuit from its client's only home (open)

- **Found by** a model tester. Trips were rejected for 0.9 s.
- **Cause.** The 4 s for which a request keeps the circuit there end during the stall.
- **No fix was tried.** It has no test, since the planners' harness cannot stall a process.
