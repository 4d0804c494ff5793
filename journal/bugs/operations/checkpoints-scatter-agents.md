# Agents that wrote checkpoints together were moved off a host that had room

**Found by** a model, as tester of the room for turns.

**How it showed.** Of 36 agents that each wrote 3 MiB at one moment, one or two were moved away.

**Cause**, **Fix**, **Test** and **Cost** are those of [its twin](../memory/busy-host-turns-visitor-away.md). Here the refused load followed an abandoned turn.
