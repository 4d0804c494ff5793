# A copy without a time acts again after its point's next change

**Found by** a model tester of the fixes, with the fault script of this name.

**How it showed.** A station sent on and off with a time, and then both without. The agent heard all four, and no gap.

**Cause.** `Echoes` forgets a point's changes at each one with a time, and compares a report without a time only with the last.

**Fix.** None has been tried, so it is open. `Echoes` could keep such changes for 30 s, and give a gap for an equal report without a time.

**Test.** The script, which is in `faults/known.txt`.
