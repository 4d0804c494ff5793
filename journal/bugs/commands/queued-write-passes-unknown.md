# A queued Modbus write passed an unknown outcome

## What was seen

A model tester of 0.7.0 found it. One agent's write lost its answer. Another's write to that coil went out 3.8 s after the `UNKNOWN`.

## Cause

Only the depot knew of the block, and it checked at the release. The second write was in the connector's queue by then.

## Fix

A depot releases one attempt at a device at a time (`DeviceLines`), as part of [one verdict](../../one-verdict.md).

## Test

`faults/commands/queued-write-passes-unknown`, and `OneVerdictTest`. In the simulator, three seeds in ten have devices that all workers command.

## Cost

Agents at one device take turns, each with two commits between attempts. [The numbers](../../one-verdict.md#what-taking-turns-costs).
