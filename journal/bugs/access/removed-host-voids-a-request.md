# Removing a host voided the requests of a sender who still had its grant

**Found by.** A tester of the fix that checks a sender's grant again, before its release.

**How it showed.** A desk that may send in one region asked for a command that needs approval. Its agent was rescued within the region, and the dead host was removed.
The command ended as `REFUSED`, because the desk "lacks the right to send".

**Cause.** The grant is checked at the host to which the desk sent, and a removed host is in no region.

**Fix.** If that host has been removed, the grant is checked at the agent's present host.

**Test.** `faults/access/removed-host-voids-a-request`, and `ApprovalsTest.onceTheHostThatItSentToIsRemovedASenderCountsWhileItHasItsGrant`.

**Cost.** If the agent has also left the desk's region, the command is refused, as a new request by that desk would be.
