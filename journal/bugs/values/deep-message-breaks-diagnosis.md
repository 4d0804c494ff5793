# A deep message made its receiver's diagnosis unreadable

**Found by.** A model, as tester of access.

**How it showed.** `GET …/diagnosis` answered 500, so there was no id to skip.

**Cause.** That of [deep state](deep-state-cannot-be-read.md).

**Fix.** The same.

**Test.** The same.

**Cost.** None.
