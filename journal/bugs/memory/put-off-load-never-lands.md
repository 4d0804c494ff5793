# A load that was put off never landed over a slow line

**Found by** a model, as tester of the fix that puts loads off, which caused it.

**How it showed.** Beside steady heavy turns, an agent of 200,000 keys on a line of 20 Mbit/s handled no mail in 150 s, with no alert.

**Cause.** The room that turns left for it lapsed after 2 s, also while it was arriving. Its last piece then found none for its keys, and it began again.

**Fix.** That room does not lapse while any copy is arriving.

**Test.** `LodgingTest.roomForItsKeysIsKeptHoweverSlowlyACopyComesButNotForOneThatIsEvicted`.

**Cost.** Large turns leave that room for as long as the transfer takes.
