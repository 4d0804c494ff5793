# A spare that delivered nothing left no gap

**Found by** a model tester of 0.8.0, with the fault script of this name.

**How it showed.** A station went to a spare whose line was down, and back. The three events that the spare had acknowledged were lost in silence.

**Cause.** The agent saw a move only when another host fed it.

**Fix.** A host's events bear the mark that rises when the register takes a device from it. If that has risen, a gap comes first.

**Test.** The script, and `SpoolMovesTest`.

**Cost.** The mark is the host's, so the move of another of its devices can give a needless gap.
