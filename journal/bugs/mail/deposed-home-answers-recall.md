# Recalled mail was both handled and returned

**Found by** a model, as tester of leads from reading the code.

**How it showed.** A home's old leader woke during a recall, and the sender got back a message that its receiver had handled.

**Cause.** With nothing to commit, the old leader answered from its own state that the name did not exist.

**Fix.** It confirms its leadership first, and looks for the name again.

**Test.** `RecallTest.aDeposedHomeDoesNotCallSavedMailUnsaved`. The script waited for the recall's answer during the cut, which [now comes only at the end](k9-mail-lands-after-purge.md), so it goes on meanwhile.

**Cost.** A round trip within the home for such a recall. Not measured.
