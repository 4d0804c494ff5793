# A queued IEC 104 command passed an unknown outcome

## What was seen

A model tester of 0.7.0 found it. A breaker jammed on one agent's command. Two seconds later the station got another agent's execute.

## Cause

The same as [for Modbus](queued-write-passes-unknown.md).

## Fix

The same. It is in the depot, so it covers webhooks and users' connectors too.

## Test

`faults/commands/queued-command-passes-unknown-outcome`.

## Cost

The same.
