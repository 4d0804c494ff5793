# A token of 0.5.0's CLI outlasted a revocation

**Found by** a model that tested the fixes.

**How it showed.** It was for six clients, and still gave out the sixth's key after that client was revoked.

**Cause.** Such a token's subject names only four of its identities.

**Fix.** Any revocation makes the outstanding tokens with shortened subjects expire.

**Test.** `RosterTest.aRevocationCancelsEachTokenThatDoesNotNameAllItsIdentities`, and the script.

**Cost.** Such a token may have to be made again.
