# An HTTP activation that had timed out undid a rollback

**Found by.** A model, as tester of the core.

**How it showed.** A server woke, and obeyed an activation that its caller had given up, repeated and then rolled back.

**Cause.** [That of the purge](../mail/frozen-gateway-purges-later-mail.md), for the roster's count.

**Fix.** The same.

**Test.** The same.

**Cost.** The same.
