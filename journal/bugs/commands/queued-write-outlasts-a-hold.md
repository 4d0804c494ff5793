# A queued write outlasted a hold

## What was seen

A model tester of 0.7.0 found it. A hold came and went while a host was cut off for 3 s. A write in its connector's queue left 4.5 s after the release.

## Cause

The new session's leader repeated the order, and the host renewed the mandate without looking at it.

## Fix

A repeated order carries the verdict, and the host stops the mandate before it renews it. The order is also repeated as soon as a command under way is withdrawn, for any reason.

## Test

`faults/commands/queued-write-outlasts-a-hold`, and `OneVerdictTest.soDoesAHoldThatItsHostNeverHeardOf`.

## Cost

One more order for each withdrawn attempt. After a change of leader, the question about an attempt that is over 3 s old waits for the roster, for up to 5 s. Hosts of 0.7.0 ignore the refusal.
