# 23.41: a leader on a stalling relay refused opens everywhere

- **Found by** a simulated storm in which the links of the planners' relays had episodes of high latency. On 400 hosts, a follower found the leader's relay unreachable six times in 20 s.
- **Cause.** The leader took every relay for failed that its own relay did not reach over links in service. While all links of that relay were slow, it refused opens with `relay R did not confirm the installation`,
  naming relays that worked, and searched for a repair of every flow in vain. The handover needs 1.5 s without a break, which flapping links rarely give.
- **Fix.** Such a leader [uses another planner's link state](../../crates/daemons/flatwire-planner/src/protocol.md#leader-failover). The console's queries use the same view. Failure hints, the handover, the rollback check and the control routes keep the local one.
  The request is new, and a planner of release 0.14.0 answers that it cannot serve it, which leaves the earlier behavior.
- **Rejected.** Only choosing another observer in the local link state: a relay without a link in service gets no advertisements, so the leader would route over links that have failed since.
- **Test.** `leader_admits_and_repairs_flows_while_its_links_are_out_of_service`.
- **Cost.** One small request to each planner in every round trip, while it lasts. [Recovery on contended hosts](../recovery-on-contended-hosts.md) has the gain.
