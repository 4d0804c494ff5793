# A host's move let a waiting command pass an attempt

## What was seen

A model tester found it in the new [turns at a device](../../one-verdict.md), before their release. A host changed district while one agent's attempt was under way. Another agent's command was sent at once, and acted after the first had ended unknown.

## Cause

The new depot learns of an attempt when its agent lands. A small agent landed before a large one, and found the device's line empty.

## Fix

The new depot releases no command for the host's agents until the move has ended, or for 10 s. With no limit, one agent that does not fit, or a roster that is down, would stop all commands at that host.
The whole fix is for the old depot to name the attempts under way when it cedes the host, and for the new one to commit them. That was not built.

## Test

`faults/commands/moving-host-lets-waiting-command-pass`, and `OneVerdictTest.itWaitsThoughItReachesItsHostsNewDepotFirst`.

## Cost

Commands wait for the host's last agent, and not only for their own, so one with a short deadline can expire. Each new leader waits afresh. Reads do not wait. An agent that lands over 10 s late can still be passed.
