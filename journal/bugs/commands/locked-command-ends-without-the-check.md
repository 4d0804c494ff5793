# A locked device's command ended without a look at the lock

**Found by** the fixer of [the same with a host that is down](lost-commands-repeat-says-never-acted.md), from reading.

**How it showed.** After a restore, the repeat of a lost command said that it had not acted. It had expired on its way to its host, or a hop had overtaken its refusal.

**Cause.** A host checks the deadline before the locks. And a hop's commit ended the commands that it stranded by itself, where no lock can be asked about.

**Fix.** The leader asks `LockCheck` before it commits a late attempt's end. From level 9 a hop only notes in a stranded command that it is never to be sent, and the leader ends it.
Having hosts look at locks first would have missed a command that expires between its release and its order.

**Test.** Two cases of `UnreachedLocksTest`, which failed before. Each has a twin with a free device.

**Cost.** A command that a hop strands gets its refusal up to a commit later. One that a hold, a lost grant or an operator stops is still `REFUSED` at a locked device, with that cause.
