# Four lost hosts paused a sound agent

**Found by** a model, in the record check of 0.5.0.

**How it showed.** Its host was killed, frozen or cut off four times before one handler or command had finished. It stayed paused until an operator came.

**Cause.** A depot cannot tell a power cut from a crash that the agent caused, and counted both.

**Fix.** [A loss only makes an agent wait, and only a crash that its host reports can pause it](../../whom-to-blame.md#from-060-evidence). A process that comes back from a freeze or a cut is no loss at all for the agents that stayed.

**Test.** `LostHostsTest`, and the script. `BlameBeforeUpgradeTest` keeps the old rule's tests for level 6.

**Cost.** Level 7 gains two records, a frame and a part of `Health`. An innocent agent waits 5 s after its third loss in a row, and three times as long after each further one, up to ten minutes.
A killer that leaves no trace is no longer paused, and ends a host after each such wait. Each turn copies its agent's and its sender's names, which was not measured.
