# Only the first outage got its wait

**Found by** a model, as tester of earlier testers' leads.

**How it showed.** A displaced agent had one command refused after 5 s. In a later outage its next was refused at once, though its host was back a
second later.

**Cause.** The start of the wait was kept for the agent's whole stay.

**Fix.** It is cleared once no effect awaits another host.

**Test.** `CommandDoubtTest.eachOutageOfItsHostGetsItsOwnWait`.

**Cost.** None known.
