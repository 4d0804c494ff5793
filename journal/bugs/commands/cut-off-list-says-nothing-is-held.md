# A cut-off list said that nothing is held

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** On the small side of a cut, `hold list`, HTTP and the console all answered that nothing is held. A crew's hold was in force.

**Cause.** The call failed only if no group answered, and silence was reported for each hold, so an empty list had no place for it.

**Fix.** A list says whether it is complete. `hold list` exits with 3, HTTP has `complete`, and the console shows a banner. `holds()` fails in Java and Python.

**Test.** The script, `HoldAnswersTest.aListSaysWhenAGroupIsSilent`, and the console's tour.

**Cost.** A program that lists holds during a fault must use `knownHolds()`, or catch `IncompleteHolds`.
