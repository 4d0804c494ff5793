# A refused message was applied, and the next was lost as its duplicate

**Found by.** A model, as tester of the leads that others had left.

**How it showed.** A `Sender` got `REFUSED` for number 1, which was applied. It used the number again, and the next message got `DUPLICATE`.

**Cause.** That of [not-saved-then-applied](not-saved-then-applied.md), and a writer that reused a number on the strength of its count of copies.

**Fix.** The same. Besides, a writer now reuses a number at once only if the payload never left it. Otherwise it reopens the lane first, which is safe whatever copies exist.

**Test.** The same test. This bug's own script runs the `Sender`.

**Cost.** One more opening when a mailbox takes an offer and then refuses the message.
