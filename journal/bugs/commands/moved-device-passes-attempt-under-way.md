# A moved device left an unanswered attempt behind

## What was seen

A model tester found it. A host died during a staying agent's command, and the device was moved to a spare. Another agent's command acted there, and the first ended unknown once its host was back.

## Cause

Before a device moved, the roster asked depots only for unknown outcomes. A parked agent's attempt stays under way, so it was not among them.

## Fix

From level 9 a depot's answer also names the attempts under way at the device. The roster refuses to move or unassign it while its host has one.

## Test

`faults/commands/moved-device-passes-attempt-under-way`, and `DeviceHistoryTest.anAttemptUnderWayKeepsItsDeviceAndNoOther`.

## Cost

A device that is never idle must be held before it moves. For each such order, a depot looks at its agents that have commands. An attempt that is released just after the depot's answer is not seen.
