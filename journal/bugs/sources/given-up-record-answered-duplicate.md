# A record that was given up was answered `duplicate`

**Found by** a model, testing 0.5.0.

**How it showed.** A reader gave up record 10, saved 29 more, and replayed. Record 10 was acknowledged, though it never acted.

**Cause.** An agent presumed that every position between its first 8 and latest 16 had been saved.

**Fix.** The next record says that it passes one. The agent then keeps the saved positions on both sides as a **hole**, and answers `number-reused` in it. The first record after a restore leaves a hole too, since its reader may have rewound too little. Past four holes the oldest two merge, and are answered `too-old`.

A client that ends between giving up and its next record tells nothing, so its reader must not have stored an offset past that record. Doing without the client's word would take every saved position, since positions may have gaps.

**Test.** `SourceReceiptsTest.aRecordThatWasGivenUp…` and `aRecordThatARestoreLost…`

**Cost.** Level 7: a byte for each record in the log, and up to 90 bytes for each mark.
