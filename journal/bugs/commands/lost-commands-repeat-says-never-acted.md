# The repeat of a lost command said that it had never acted

## What was seen

A model tester of 0.7.0 found it. After a restore, with the breaker's host down, a step got `didNotAct()` for work that had acted.

## Cause

Only the host knew of locks, and the depot ended the command without it.

## Fix

From level 9 a restored depot asks the roster about each device once (`LockCheck`). A command that expires or cannot reach its host ends as unknown if its device is locked, or if the roster is silent for 5 s.
Taking every such command of a restored era for unknown was simpler, but an era never ends.

## Test

`faults/commands/lost-commands-repeat-says-never-acted`, and `UnreachedLocksTest`.

## Cost

One question for each device and leader. `hopmail locks` does not count such a command as withheld. One that a later hop overtakes, or that expires on its way to its host, [was fixed later](locked-command-ends-without-the-check.md).
