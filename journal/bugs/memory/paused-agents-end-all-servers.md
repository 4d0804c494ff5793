# Paused agents' stack traces ended every server

**Found by** a model that tested 0.5.0.

**How it showed.** One bad broadcast paused 80,000 agents, and all three servers ran out of heap, again at each restart.

**Cause.** Each kept up to 4,000 characters that no budget counted.

**Fix.** The texts are counted, and equal ones are shared. Once a depot holds 2 MiB of them, its leader cuts further ones to 120 characters before they are logged. So no rule or format changes. Sharing is what lets a server restart on such a log of 0.5.0, though they then count in full until the agents are resumed.

**Test.** `FailureTextsTest`, and the script. The simulator's audit sets the running count beside the sum.

**Cost.** Past a few hundred failures in a depot, `inspect` shows only the start of the error. The host's log has the rest.
