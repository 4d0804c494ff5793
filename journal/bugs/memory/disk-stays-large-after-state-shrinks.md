# A disk stayed above its bound after its state had shrunk

**Found by** a model, as tester of the operator's tools, in the second wave.

**How it showed.** With 512 MB of state deleted, the folder still had over 3 GB.

**Cause.** Spare segments were shed only as the log grew, a spare snapshot never, and the next snapshot was timed by the last one's size.

**Fix.** Spare files are shed by the clock. A member takes a snapshot once its state is under a quarter of the last, and a reused file is cut to twice its contents.

**Test.** `FileStorageTest.aStateThatHasShrunkGivesItsRoomBack`.

**Cost.** Not measured.
