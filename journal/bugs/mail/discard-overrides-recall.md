# A discard overrode a waiting recall, whose caller heard that the mail was returned

**Found by** a model, as tester, from reading the code. It has no script.

**How it showed.** In the simulator, a recall and a discard of the same waiting letter were both answered as done.

**Cause.** The outbox keeps only the latest order for a letter, and each caller waits only until the letter has gone.

**Fix.** An order is refused while one of the other kind still covers some of its mail.

**Test.** `RecallTest.mailThatIsBeingRecalledKeepsItsFate`, in both directions.

**Cost.** An operator cannot change a recall's kind while it waits for a receiver that is down. Not measured.
