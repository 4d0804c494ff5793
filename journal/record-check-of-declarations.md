# The record check meets declared sources and deadlines

In 0.7.0 a source declares its boots, epochs and counter, every command has a deadline, and a refused send fails its future.
The [record check](../faults/record-check/README.md) still passed, but it produced few of those cases, so that pass said little about them.
A model that had written none of the product extended it.

## What was added

- A counter that reboots and drops events, and a log that is cut. A granted standby replays each beside its owner.
- Records that must be refused: from a client with no grant, with no boot, or of a lower epoch.
- Commands for a device that turns every attempt away, so that `within`, `before` and the default all run out.
- Whether each Java send's future failed.

The judge works out each jump from the record alone, and compares it with the receipts and with the totals that the agent lists.
Each new rule has a planted fault in `test_judge.py`.

One excuse is new. A `duplicate` need not report its jump once the agent has had 16 later ones. The manual does not state that limit.

## The runs

The machine was shared with other work. Each seed ran once, so each run dealt only a few of the 40 episodes.

| Commit | Layout | Seed | Acknowledged | Verdict |
|---|---|---|---|---|
| `1df22800` | `default` | 70101 | 49,736 | Passed, before the additions |
| `ede8ce3c`, with the additions | `upgrade` | 70102 | | None. It was stopped, because the check asked for the standby's grant without a tag |
| `7d5598cf`, with the additions | `default` | 70103 | 37,165 | **Failed:** 369 replays were answered `too-old` |
| `15c7b94a` | `upgrade` | 70104 | 58,387 | **Failed:** one command ended 4 ms early |
| `15c7b94a` | `district1` | 70105 | 70,757 | **Failed:** 1,043 replays were answered `too-old` |
| `15c7b94a` | `short` | 70106 | 36,517 | **Failed:** 57 wrong answers to replays, and one command ended 6 ms early |

None lost, doubled or reordered a message, a record or a command. No rule was loosened for these failures. Both causes below come from reading the code, and were not proved by a test.

## A counter's replay is too old

The manual says that a record whose position has passed in its boot is a `duplicate`. An agent keeps the exact saved positions only for its latest two boots.
For earlier ones it keeps four holes, and merges the oldest. A saved record inside that merged hole is then answered `too-old`, so its reader keeps a dead letter for a record that did act.

## A command ends a few milliseconds early

A command's age counts from the time at which its log entry was opened. A turn that joins an open entry is therefore aged by time from before it ran.
An entry stays open for up to 200 ms. The judge allows 2 ms, and the manual allows nothing.

## Why it is not in CI

The shortest run took two and a half minutes with 30 s of faults, and the first took five. Its waits and several rules also depend on the machine's speed.
