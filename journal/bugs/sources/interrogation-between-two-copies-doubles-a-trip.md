# An interrogation between two reports doubled a trip

**Found by** a model tester of 0.8.0, with the fault script of this name.

**How it showed.** After a lost connection, an interrogation's answer came between a trip's two reports. Both acted.

**Cause.** `Echoes` forgot a point's changes when an interrogation showed another value.

**Fix.** It keeps them, and a copy is then a gap.

**Test.** The script, and `EchoesTest`.

**Cost.** Within 30 s of such an answer, a new change in the other form is a gap too.
