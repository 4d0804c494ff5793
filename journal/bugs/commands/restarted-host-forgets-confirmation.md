# A restarted host forgot a confirmation

**Found by** a model tester of 0.5.0, with the fault script of this name.

**How it showed.** A device confirmed a command while its host was cut off. After the host had restarted, `resolve --not-acted` was accepted.

**Cause.** The new process answered for the old one, but knew only its own confirmations.

**Fix.** A host appends each confirmed command's id to a file in its folder, which keeps at least the last 10,000. The next process reads it.

**Test.** `LeaseTest.aConfirmationThatCouldNotBeReportedOutlastsARestart` and `ConfirmationFileTest`.

**Cost.** One unsynced write for each command, off the host's thread. An earlier release ignores the file.

**What is left.** A host that cannot write, or is killed between the device's answer and that write, still forgets. The operator's look at the device is then the only guard.
