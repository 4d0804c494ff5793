# A second run saw what the first had changed

**Found by** a model, as tester of mail.

**How it showed.** 10 was sent, and the turn that committed received 9.

**Cause.** That of [abandoned-turn-changes-message](abandoned-turn-changes-message.md).

**Fix.** The same.

**Test.** `OwnBytesTest.anAbandonedRunLeavesNoTraceInItsInput`.

**Cost.** No more.
