# Recalled mail was both handled and returned

**Found by** a model, as tester of leads from reading the code.

**How it showed.** A home's old leader woke during a recall, and the sender got back a message that its receiver had handled.

**Cause.** With nothing to commit, the old leader answered from its own state that the name did not exist.

**Fix.** It confirms its leadership first, and looks for the name again.

**Test.** `RecallTest.aDeposedHomeDoesNotCallSavedMailUnsaved`.

**Cost.** A round trip within the home for such a recall. Not measured.
