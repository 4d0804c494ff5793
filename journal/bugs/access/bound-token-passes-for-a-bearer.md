# A token that was bound to a key worked without that key

**Found by.** A model tester of 0.7.0, as a lead.

**How it showed.** A token with the claim `cnf` was taken from anyone, though its provider meant a stolen copy to be useless. A token whose groups were too many to list got only "It has no grant".

**Cause.** Neither claim was read.

**Fix.** A bound token is refused. One without its groups is refused with that cause, unless its person has a grant.

**Test.** Two tests in `TokenReaderTest`, which failed before.

**Cost.** A program with bound tokens needs plain ones for Hopmail.
