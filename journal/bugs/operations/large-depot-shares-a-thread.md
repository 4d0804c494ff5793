# A large depot shared a thread after all

**How it showed.** In a profile, depots with 67,000 agents applied their logs on the exchange's thread. One long step of theirs would have held up all of that server's groups.

**Cause.** The fuse around each member did not pass on `mayShareThread`, so the interface's default answered.

**Fix.** It does.

**Test.** `FuseTest`, which fails for any method of `Node` that the fuse leaves to its default.
