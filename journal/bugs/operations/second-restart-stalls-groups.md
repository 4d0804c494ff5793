# A second restart of a process that was catching up stalled its group

**Found by** a model, as tester of 0.5.0.

**How it showed.** One server of three was down. Another resumed, and was restarted again before it had caught up. The depot then waited, though no machine had rebooted.

**Cause.** Its evidence named only its last boot. A roll that it still lacked named the one before, which the witness took for a boot on another machine.

**Fix.** Evidence lists the boots that it took over, until a committed roll names the present one.

**Test.** `ResumptionTest.aProcessThatIsRestartedAgainBeforeItHasCaughtUpResumesAgain`, which failed first.

**Cost.** A field in `RestartEvidence`, so it works from level 7 on, and a second small file for each group in `/dev/shm`.
