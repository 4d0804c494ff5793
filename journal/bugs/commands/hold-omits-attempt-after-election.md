# A hold's answer omitted an attempt after an election

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** `hold add` listed no attempt, and one then landed. Its agent had changed district during the call, and the old depot's leader had died.

**Cause.** The new depot's answer was from before the agent came. Only the dead leader remembered that it had left.

**Fix.** A hold's age shows for how long a leader has been able to remember. A depot is asked again if its question is older than another depot's memory. If it stays silent, it is listed as lacking. This needs no new field.

**Test.** The script.

**Cost.** `hold add` asks once or twice more, 50 ms apart. The hold itself is no later.
