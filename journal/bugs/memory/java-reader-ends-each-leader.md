# A Java reader ended one leader after another

**Found by.** A model, as tester of access.

**How it showed.** 300 calls of `failure` at once ended the leader, and their repeats ended the next.

**Cause.** That of [many reads of a reply](many-reply-reads-end-servers.md).

**Fix.** The same.

**Test.** The same.

**Cost.** The same.
