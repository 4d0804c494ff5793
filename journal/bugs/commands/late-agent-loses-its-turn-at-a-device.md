# A command passed the attempt of an agent that was late to follow its host

**Found by** the author of [the turns at a device](../../one-verdict.md), as an expected failure.

**How it showed.** With one agent's parcel held up for 15 s, twenty other agents' commands were sent beside its attempt. And while any parcel was late, a command for an idle device waited too.

**Cause.** The new depot did not know who had an attempt under way. So it kept back every command at that host until the move ended, for 10 s at most.

**Fix.** Each time that the old depot cedes the host, it names the attempts there, of its residents and of its parcels. The new one keeps just those devices until their agents land, however long that takes (`ArrivingHosts`).
It adds the attempts in its own parcels, which matter when a move is turned back. Nothing is stored, since no leader serves the host before it has heard the list.
A commit of the list would have needed a record to end each entry. Letting the attempts end before the move would stop a host for one slow device.

**Test.** Three cases of `OneVerdictTest` failed before. In one, the idle device's command now acts within 0.2 s of simulated time, while another agent is still held up.

**Cost.** Each answer to a claim, five a second for a moving host, looks through the depot's agents that have effects. Until an upgrade is finalised there is no list, so new commands wait for the last agent, with no limit.
