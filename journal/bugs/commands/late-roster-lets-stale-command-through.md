# A late roster let a stale command through (K12)

## What was seen

A model tester of 0.7.0 found it. A depot that was down during a hold sent the old command 4 s after the release, over a line with a round trip of 1.4 s.

## Cause

`BookCheck` took a second of silence for an answer.

## Fix

It asks each second, and releases an old command only on the roster's word. After 5 s it refuses, unless an earlier attempt may have acted. That one waits until its deadline.

## Test

`faults/commands/late-roster-lets-stale-command-through`, `OneVerdictTest`, and `HoldLoopholesTest.aDepotThatMissedAHoldSendsNothingStaleThoughItCannotReachTheRoster`, which was an expected failure.

## Cost

While the roster is out of reach, retries, queued commands and approved commands that are over 3 s old are refused. New commands go.
