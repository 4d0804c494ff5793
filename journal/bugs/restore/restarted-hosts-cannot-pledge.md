# Hosts that started while a site was lost could not pledge themselves

**Found by** a model tester of 0.8.0.

**How it showed.** A site was lost and the hosts restarted. The failover was refused for good, since they did not answer.

**Cause.** A host is asked over its links to its depot, which it dialled only once it had its code. That needs the roster, which was stalled.

**Fix.** At two sites, a host that has waited 2 s for its first code keeps a link to each member of its depot, with no session (`host/PledgeLinks`).

**Test.** The script, and `SplitSitesTest.hostsThatStillWaitForTheirCodePledgeThemselves`.

**Cost.** Four more handshakes for such a host.
