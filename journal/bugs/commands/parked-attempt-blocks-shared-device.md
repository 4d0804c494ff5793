# An attempt at a dead host blocked a shared device

**Found by** a model tester of 0.8.0. It came with [the turns at a device](../../one-verdict.md).

**How it showed.** A staying agent's host died during its attempt. Other agents' commands for that device expired until the host was back, and there was no unknown outcome to resolve.

**Cause.** Only a host ends an attempt. An agent that stays gets no other host that could be asked.

**Fix.** A command that waits for its turn gives up the attempt ahead of it, if that one's host is down and its lease is over (`LostAttempts`). The host gets 5 s if the attempt's deadline has passed, and otherwise a minute.
The outcome is then unknown, which refuses the others, raises an alert and can be resolved.
Letting the others pass would send a command beside one that may act. Giving up every such attempt would lose the true outcome of a host that is only cut off, though nobody waits.

**Test.** The script, and two cases of `OneVerdictTest` that fail without the fix.

**Cost.** A host that returns later cannot settle that outcome by itself, so an operator must.
