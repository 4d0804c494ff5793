# Another master's refusal passed for the host's

## What was seen

A model tester of 0.7.0 found it. The station refused a control centre's command and carried out the host's. The agent heard `REFUSED`.

## Cause

The originator address was dropped in decoding.

## Fix

Answers with another originator address are passed over, and the host's is a setting.

## Test

`faults/commands/other-masters-refusal-passes-for-ours`, which now wants `CONFIRMED`, and `WireTest.onlyTheWholeSequenceConfirms`.

## Cost

A station that answers with a fixed address other than 0 needs the setting. Two masters with one address still cannot be told apart.
