# `status` was healthy while an agent was stranded between two depots

**Found by** a model, as tester.

**How it showed.** Two of five servers shared no group, and each led a depot. The line between just those two was cut as an agent
hopped from one to the other. After 40 s mail for it was still not saved, and `status` exited with 0.

**Cause.** Status checked only the lines within a group. Between groups only agents' mail raised an alert, so parcels, a home's new
agents, reports to a home and forwarded calls all waited unseen.

**Fix.** The alert names the cause, whatever waits. A depot's leader raises one `out-of-reach` alert for all depots and homes whose leaders it
has been out of touch with for 4 s. Homes raise no alerts, so each announcement says whether its sender hears its receiver, and
a depot also reports a home that does not hear it.

**Test.** `OutOfReachTest`.

**Cost.** A byte in each announcement. A group that has no leader for that long now also brings an alert from each other depot. The agent
still waits until the line is mended or either group changes its leader.
