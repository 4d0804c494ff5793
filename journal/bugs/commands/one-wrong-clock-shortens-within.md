# One wrong clock shortened a duration

## What was seen

A model tester of 0.7.0 found it. A command with 900 ms went with its agent from a slow host to a sound one, and expired after 40 ms.

## Cause

A host's time may be a second off its servers'. The deadline was counted from one host's time and judged by another's, so up to 2 s passed for time on the network.

## Fix

From level 9 a command notes how far its turn's time was from the servers'. The attempt compares the servers' time then with their time now. The older number in that field has the same sign, and stands in for it.

## Test

`faults/commands/one-wrong-clock-shortens-within`, and `DeclaredCommandsTest.aShortCommandGetsItsTimeOnTheWayFromASlowHost`.

## Cost

None in formats. A wrong host's error is now a round trip to the servers. Before level 9 a host that is under 2 s slow can still cost a command up to a second.
