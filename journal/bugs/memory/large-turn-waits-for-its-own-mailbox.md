# One large turn kept its agent from emptying the mailbox that filled memory

**Found by** a model, from reading the rules that hold turns.

**How it showed.** An agent with 12 MiB of orders on a budget of 16 MiB handled none, because the first made it send 2 MB. So did one that stored that much, or wrote to itself.

**Cause.** Only a sixteenth of the budget was lent, and only for mail to others.

**Fix.** A turn that would fit if its agent's mailbox were empty goes on, while a sixteenth of the budget stays free. The agent gets no second such loan until it is no larger than before the first.

**Test.** `WaitsEndTest.oneLargeTurnDoesNotKeepItsAgentFromEmptyingTheMailboxThatFillsMemory`, and the three tests after it.

**Cost.** Such a turn shrinks other agents' allowances until it is repaid. One over three sixteenths of the budget still waits, with its alert.
