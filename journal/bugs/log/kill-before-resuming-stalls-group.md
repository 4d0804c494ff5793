# A process that was killed again before it had resumed stalled its group

**Found by** a model, by reading, and then in a unit test.

**How it showed.** One of three was down. Another restarted, a roll named its new boot, and it was killed before it had resumed. Its next boot never resumed, though no machine had rebooted.

**Cause.** Only a verified boot left evidence. So the boot in that roll looked like one on another machine.

**Fix.** A boot that has taken over sound evidence keeps it up from its start, with all that it promises. If its log comes to name a boot that it does not know, it puts back the evidence that it found.

**Test.** `ResumptionTest.aProcessThatIsKilledAgainAfterARollHasNamedItResumesNextTime`. The two cases after it show what must still not resume.

**Cost.** None. It works from level 7 on.
