# `trust-disk` could not free groups that were moving

**Found by** a model, as tester of the operator's tools.

**How it showed.** After a power cut during a replacement, `trust-disk` said that no group needed the leaving server, and the groups stayed stalled.

**Cause.** It looked for the state "unverified", which "leaving" hides, though a leaving member still votes.

**Fix.** It asks each member itself, and `status` asks leaving members too, since one may lead.

**Test.** `TrustDiskTest.aMemberThatIsLeavingGivesItsAccountToo` for `status`. For the command itself, only the script.

**Cost.** None.
