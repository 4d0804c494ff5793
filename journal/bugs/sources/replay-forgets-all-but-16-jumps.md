# A replay told of only the last 16 jumps

**Found by** a model tester of 0.7.0, with the fault script of this name. It is K58 too.

**How it showed.** A bridge ended between the saving of a batch with 40 jumps and the writing of their gaps. After the replay its file had 16.

**Cause.** A duplicate's receipt took its jump from the 16 that an agent keeps for `hopmail sources`.

**Fix.** It also looks among the epoch's omissions, of which there are 4,096. A boot's first record is compared with the counter's start again. The record check no longer excuses a duplicate that hides its jump.

**Test.** `SourceEpochsTest.aReplayTellsOfEachJumpAgain`.

**Cost.** A binary search for each duplicate of a counting source. Nothing new is stored.
