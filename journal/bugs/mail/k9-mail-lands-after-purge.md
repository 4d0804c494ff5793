# Discarded mail landed after a purge

**Found by** a model, as tester of leads from reading the code.

**How it showed.** 20 of 20 messages were handled after `recall --discard` and `purge`. A purge of the sender also dropped mail that a recall had returned.

**Cause.** A recall answered once its order was saved, before any receiver had barred the mail. A purge took returned mail for messages.

**Fix.** A recall is answered once none of its mail is left in the outbox. From format 4 a purge keeps returned mail.

**Test.** `RecallTest.aPurgeAfterARecallDropsWhatWasSavedJustBeforeTheBar` and `aPurgeSparesMailThatHasComeBack`. The simulator now recalls creations, discards, and purges behind a recall. Before these fixes 10 of its first 300 seeds then failed, each with a letter that was neither applied nor returned, and afterwards none.

**Cost.** A recall times out while a receiver's depot or home is down, though it goes on. A purge no longer frees the memory of returned mail.
