# A new leader released parked agents' commands

**Found by** a model, as tester of devices.

**How it showed.** `drain` said that the host was safe, a server was restarted, and 225 of 300 waiting commands acted there.

**Cause.** Only the leader knew who was parked. A new one parked them again at the drain's pace, but restarted all their effects at once.

**Fix.** Parking is a committed record, and a host is called safe only once it has committed. It holds the version of the map that showed the drain, so a leader with an older map does not end it.

A twin: an agent that came to a draining host, as one does that goes back to stay, had its commands started there. Now none starts for an agent that has yet to run there. That also [held back the commands of one that arrived paused](drain-refuses-paused-newcomers-commands.md).

**Test.** `DrainSafetyTest.aNewLeaderReleasesNothingOfAParkedAgent` and `anAgentThatGoesBackToBeParkedStartsNothingThere`.

**Cost.** A new record, and a component in an agent's image. The end of a drain logs one more record for each parked agent. Not measured.
