# A second deadline dropped the first

## What was seen

A model tester of 0.7.0 found it. `close.before(t).within(50 s)` acted four seconds after `t`, and so did the other order.

## Cause

Each of the two calls cleared the other's field. Reads had the same mistake, and so had `withoutDeadline()`.

## Fix

Every limit is kept, and the earliest counts. Only the default minute gives way. A minute that was asked for is stored with one more nanosecond, since a new component would break `Effect`'s patterns and its JSON.
A command with both kinds is stored as an instant, which is judged by its age too. So no format changed.

## Test

`faults/commands/second-deadline-drops-the-first`, and `DeclaredCommandsTest.ofSeveralLimitsTheEarliestCounts`.

## Cost

A second call can no longer lengthen a limit. A fast host clock can end a command that has both kinds early.
