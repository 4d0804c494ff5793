# Other content under a used number was called a duplicate

**Found by.** A model, as tester of the later fixes.

**How it showed.** On a new cluster, the bytes 01 05 and then 01 09 05 under one number got `duplicate`, and the second message was lost. So did the kinds `Order` and `Order<Close>`.

**Cause.** [The comparison in 0.3.0's spelling](../values/java-repeat-after-upgrade-is-called-reuse.md) dropped every tab and all type arguments, whichever release had saved the original.

**Fix.** Format 4 keeps the inverse of the digest, so only an earlier release's slot can match that spelling. Only a tab between a name and its colon is dropped.

**Test.** `ReceiptScenariosTest.contentThatTheLastReleaseWouldHaveSpeltAlikeIsNoRepeat`, and `DigestsTest`.

**Cost.** A rule of format 4.
