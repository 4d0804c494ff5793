# A pause between short pages of a Java replay made dead letters

**Found by** a model, testing the fix of `restarted-counter-answered-duplicate`, which caused it.

**How it showed.** A reader took 200 ms for each page of 100 records with no time, and 392 of 500 were `too-old`.

**Cause.** A lull of 20 ms counted as the end of the run that would have proved them.

**Fix.** The client waits 20 ms for each such record that it holds, for any agent, and 5 s at most. A first try gave each agent a millisecond for each record of its own, which was too little for short pages.

**Test.** `SourceReceiptsTest.soMayOneWhosePagesAreShort…`

**Cost.** A run that is never proved gets its receipts up to 5 s later.
