# `deploy --canary` said that a canary went on after a restore

**Found by.** A tester, as a lead.

**How it showed.** The command ended with "the canary goes on by itself", though the restored cluster had none.

**Cause.** Any failure of its question was taken for a lost connection.

**Fix.** It compares the era after each question, and says that a restore has ended the canary.

**Test.** `faults/restore/withdrawn-canary-is-said-to-go-on`.

**Cost.** None.
