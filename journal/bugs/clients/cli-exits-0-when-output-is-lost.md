# The CLI exited with 0 when its output was lost

**Found by.** A model tester of 0.5.0.

**How it showed.** A feed was exported to a full disk, and the short file passed for the whole.

**Cause.** Java's writers hide their errors, and nothing asked for them.

**Fix.** Every command asks at its end, and exits with 1. A pipe whose reader has left is no failure, so `hopmail agents | head` works as before.

**Test.** `LostOutputTest`.

**Cost.** None.
