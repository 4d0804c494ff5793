# A discarded creation came back

**Found by** a model, as tester of leads from reading the code.

**How it showed.** 10 of 10 discarded creations came back as "its type or host is unknown".

**Cause.** The recall had the home deny the creation. A copy met that denial, and the refusal was handled without a look at the recall.

**Fix.** Whatever refuses a letter that a recall covers, it is dropped or returned as recalled.

**Test.** `RecallTest.aDiscardedCreationDoesNotComeBackWhenItsHomeRefusesIt`. The script waited for the recall's answer during the cut, which [now comes only at the end](k9-mail-lands-after-purge.md), so it goes on meanwhile.

**Cost.** A rule of format 4.
