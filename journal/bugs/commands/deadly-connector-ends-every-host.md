# A connector that filled the heap ended host after host

**Found by.** A model, from reading the code.

**How it showed.** A shared connector filled the heap on one command. Seven hosts had ended when the script stopped counting. In the simulator one
command ended 291 in two minutes, one on a local connector ended its own host 115 times, and an agent that polled a meter ended 439 in three.

**Cause.** Only handlers were blamed for a host's death. A lost attempt was repeated at once, wherever its agent was taken.

**Fix.** A command already listed the processes whose attempts were lost, and a read now does too. The fourth pauses the agent, as does each further one,
and that effect is not released while its agent is paused. Ending it as unknown would have let faults change an outcome, and would not have stopped an
agent that asks again.

**Test.** `DeadlyConnectorTest`, and the script.

**Cost.** An innocent agent is paused if four hosts are lost, or wrongly declared down, during attempts at one of its effects. An agent whose effects each end
fewer than four hosts, as by expiring first, is not paused. [No rule avoids both](../../whom-to-blame.md).
