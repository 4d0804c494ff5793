# A deployed type was refused for good

**Found by** a model, as tester of an author's interface.

**How it showed.** After a pause of 0.4 s, 51 of 216 creations came back as of an unknown type.

**Cause.** The home judged by its server's map, which was behind, and committed the denial.

**Fix.** Before such a refusal a leader asks the roster for its map's version, and waits for that map (`MapCheck`). Without an answer in 2 s the creation is told to wait. The first try called only once, and lost 2 s whenever its supervisor had yet to find the roster's leader, so it now repeats.

**Test.** `OldMapTest.aCreationOfATypeThatWasJustDeployedWaitsForTheMap`.

**Cost.** A call to the roster for each batch of refusals. While the roster is down, a creation of an unknown type waits. Not measured.
