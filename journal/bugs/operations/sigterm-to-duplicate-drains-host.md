# A host's second process left the first draining

**Found by** a model, as tester of the operator's tools.

**How it showed.** A host was started again before its old process was stopped. After SIGTERM to the old one, the new one stayed drained, with no alert, and mail for an agent that stays there waited.

**Cause.** A shutdown's drain is recorded by the host's name, and a process undid it only as it started.

**Fix.** A host's district says whether it is draining. A process that has the session, and is not stopping, then tells the roster again that it runs. That ends a shutdown's drain and leaves an operator's.

**Test.** `ProcessesTest.aRunningHostEndsTheDrainThatAnotherProcessOfItLeft`. The script now gives the second process a copy of the folder, since one on the same folder is refused.

**Cost.** `District` gains a flag on the wire. A draining host calls the roster after each new map, at most every 10 s. Not measured.
