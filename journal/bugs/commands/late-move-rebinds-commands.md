# A late `move` undid a later one

**Found by.** A model, as a later tester of the core.

**How it showed.** A held copy of the move was obeyed after later orders had been answered.

**Cause.** That of [late-purge-drops-later-mail](../mail/late-purge-drops-later-mail.md).

**Fix.** The same, which covers every verb.

**Test.** `LateOrderTest`.

**Cost.** The same.
