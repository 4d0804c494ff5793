# An agent whose messages each ended one host was never paused

**Found by** a model, from reading the code.

**How it showed.** In the simulator, twenty messages each ended a host and passed on the next one. The agent went on running.

**Cause.** A turn that passed cleared the agent. Counting across inputs would have paused any busy agent after four kills.

**Fix.** A host [saves whose handlers were running](../../whom-to-blame.md#from-060-evidence) when its process ends itself. Four crashes in which no other handler ran pause the agent, unless an hour passes between them.

**Test.** `LostHostsTest.anAgentWhoseMessagesEachEndOneHostIsPaused`. The script halts the JVM, fills the heap and crashes in native code.

**Cost.** A host starts a shell as it ends. An agent that is merely the only one at work each time that a too small heap runs out is paused too.
[A later fix](killer-hides-beside-busy-neighbour.md) finds a killer beside other work.
