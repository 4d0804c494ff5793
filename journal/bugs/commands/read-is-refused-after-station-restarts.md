# A read was refused after its station restarted

## What was seen

A model tester of 0.7.0 found it. The station's word of its restart crossed the first interrogation. A waiting read heard that nothing was reported at its address.

## Cause

The host sent a second interrogation, and took its refusal for the end of the first. It never sent a refused one again.

## Fix

`Interrogations` keeps one under way, and repeats a refused one after 1 s, doubling to a minute. A read is refused only after one has finished, or four in a row were not taken up.

## Test

`faults/commands/read-is-refused-after-station-restarts`, and `WireTest.aRefusedInterrogationIsSentAgainAndAReadWaitsForIt`.

## Cost

A station that refuses every interrogation gets one a minute.
