# Three answers led a caller to act twice

**Found by** a model, as tester of late HTTP orders.

**How it showed.** An order that was repeated across a restore got a plain 412, which promises that no copy acted. The console told an operator whose send was in doubt that any other server has the console too. `hopmail spawn`, run again after a timeout, said to choose another name.

**Cause.** Each answer spoke of the present try, and forgot an earlier one that had no answer.

**Fix.** A tag of another era gets `outcome: unknown`. The console points to other servers only when a read fails, and says where a repeat could double. A taken name is first to be inspected.

**Test.** `faults/restore/late-orders-outlast-nothing`, the console's tour and `AgentCommandsTest`.

**Cost.** A tag of another agent gets `outcome: unknown` too, since a digest cannot tell the two apart.
