# New mail passed for a repeat after a salvage

**Found by** a model tester of 0.5.0, by reading. It was then shown in the simulator, and not on real processes.

**Symptom.** A sender went back to a backup, and its next letter was acknowledged and never saved. The servers' clocks had been an hour ahead in between.

**Cause.** Only the clock kept its new numbers above those in its receivers' lanes.

**Fix.** A salvage raises each agent's number to the highest that any agent has saved of it.

**Test.** `SalvageTest.anAgentThatWentBackNumbersItsMailAboveWhatAFastClockLeftInLanes`, which failed first.

**Cost.** A salvage reads every lane once.
