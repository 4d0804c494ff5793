# `hopmail verify` reported waiting mail as lost

**Found by** a model, in [runs after the fixes](../../stuck-or-slow.md). It has no script, since it takes eight minutes and a busy machine.

**How it showed.** `verify --overload --seed 1` on 7 cores said that acknowledged mail was never applied, and that devices had got
the output of turns that never committed. Neither was true.

**Cause.** After two minutes it read the histories, although the hot agents were still working off their mailboxes. What waited for them
was missing from the record, and so were the turns that they took while the others were read.

**Fix.** An agent that is not at rest after two minutes fails the run as before. The check then waits on while the backlog shrinks, so that the
other promises are judged on a finished record, and says which agents were only slow.

**Test.** `RestTest`.

**Cost.** A run that fails in this way takes longer.
