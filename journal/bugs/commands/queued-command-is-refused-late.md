# A queued command was refused late (K50)

## What was seen

It was a known issue of 0.7.0. Seed 4782 had a command that had outwaited a hold, and was refused only when the one ahead of it had ended.

## Cause

One of four checks left out released holds, the walk of a queue stopped at the first command that was allowed, and no review followed news of a past hold.

## Fix

All commands are judged again after each change, by [one verdict](../../one-verdict.md).

## Test

`OneVerdictTest.aQueuedCommandIsRefusedAsSoonAsItsDepotHearsOfAHoldThatItOutwaited`.

## Cost

Each change of holds, unknown outcomes or the map costs a look at every unfinished command, 4,096 a tick.
