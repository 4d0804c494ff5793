# The simulator

## Problem

The promises fail only in rare interleavings, and only lanes, parcels and restarts had been model-checked. A failure on
real processes cannot be replayed.

## Choices

**What the checkers see.** They could read depots' state after each event, or only what agents and clients see. Reading
state finds a fault sooner, but ties every checker to the depot's classes. Each turn instead attaches an account of itself,
which is seen only if it commits, and no two runs of a handler use the same ids. The depot's storage was then rewritten and
a two-commit path added without a change to any checker.

**Blocking handlers.** The first version delayed a handler's result instead of blocking it. The host watches the running
step, so it would never have seen a hang. Handlers that may block now get a virtual thread that takes strict turns with the
world. The others run inline.

**Some faults for each seed**, not all, and likewise the agents' habits, so that one kind does not hide another.

## What it found

The expectation was many failing seeds. Random seeds found no fault in the core; those that failed were the harness's own
errors:

- It retried for ever a drain of every host, which the roster rightly refuses.
- It left a replacement server's clock two hours behind, so lanes rightly stayed.
- Its last audit closed a lane while a client was opening it, and then expected the old number (4 seeds of 4,000).
- That audit also took a read refused by a late pause for a failure (1 seed of about 14,000).

Scripted scenarios and reading found four faults, all at sizes that a seed's small load never reaches:

- An outbox capped at 20,000 messages reached 46,080, since a host runs 256 turns ahead of its word of a backlog.
- A mailbox overshot its cap by the mail that was proposed and not yet applied.
- Sixteen letters for a name that did not exist kept the same sender's later creation of it from being transmitted.
- A full mailbox answered "full" even after retiring, so nothing but new code ended two flooding agents' deadlock.

## Passing seeds proved less than they seemed to

In the first run of `scripts/mutants`, seven removals went unnoticed or were "caught" only by the audit's error above:
acknowledging before the sync, both confirmations of leadership, three clauses of the restart rule, and the spread over
regions. Syncs were too quick for a blackout to catch every member with an unsynced write, and a deposed leader was seldom
reachable by a client. Two aimed faults, `BLACKOUT_WHILE_SYNCING` and `LEADER_CUT_OFF`, closed two of the gaps, and
direct tests closed the rest. Voiding a vouching was caught by seed 22 in one run and by none of 300 in the next, so it has
a direct test too.
