# A new depot refused a command for a hold that had ended long ago (K25)

## What was seen

It was a known issue of 0.7.0. The command was recorded before the depot had reached the roster.

## Cause

Such a command noted version 0 of the book, and so had outwaited every past hold.

## Fix

From level 9 it notes its depot's number instead, and each release notes the highest depot then in use. Numbers only rise, so a hold that ended before the depot was in use does not count, wherever the command travels.

## Test

`HoldLoopholesTest.aNewDepotRefusesNothingForAHoldThatEndedBeforeIt`, and the test after it for a hold that ended since.

## Cost

One number for each past hold. Holds that were released before level 9 still count, until a later one is released.
