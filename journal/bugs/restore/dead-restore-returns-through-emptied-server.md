# A dead restore's era came back through an emptied server

**Found by** a model tester of 0.7.0.

**How it showed.** A server on an empty disk met the one server of a restore that had died. Sound servers then took that era from it, and set acknowledged mail aside.

**Cause.** An emptied server does not know who is revoked, and its word counted like any other's.

**Fix.** Its greeting says that the era is hearsay, until it has data of it. A process in a restored era ignores that. The greeting's layout is frozen, so this uses a flag that only admins had set.

**Test.** The script, and `ErasTest`.

**Cost.** The emptied server stays in the dead era until it is emptied again. Old servers that a second restore has shut out still pass its era on.
