# A spare that delivered nothing left no gap

**Found by** a model tester of 0.8.0, with the fault script of this name.

**How it showed.** A station went to a spare whose line was down, and back. The three events that the spare had acknowledged were lost in silence.

**Cause.** The agent saw a move only when another host fed it.

**Fix.** A host's events bear the roster's count of the device's moves. If that has changed, a gap comes first.

**Test.** The script, and `SpoolMovesTest`.

**Cost.** [Rarely](moving-other-devices-gives-gaps.md), another device's move gives a needless gap.
