# The simulator's seeds, before 0.7.0

Seeds 1 to 11,000 ran on `e1ea56c3`, which has the release's product code. The aim was 20,000, and the rest were not run. Four failed, and none of those lost, doubled or reordered a message or a command.
None has been fixed. Each was traced by reading, and can be replayed on that commit with `./hopmail sim --seeds N --trace`.

[Three were traced later](three-seeds-settled.md), and all three were the simulator's faults.

| Seed | The failure | What the trace shows | Whose fault |
|---|---|---|---|
| 1888 | A restore fails in a healed cluster | A server restarted during each of three tries, and the restore rightly refused. The healing before those tries leaves the faults of spill files on, which probably caused the restarts | Probably the simulator's |
| 4782 | An agent was not marked, though its effects had work | An agent was rescued to a host whose hold had been released while its commands waited. A command behind another was not refused at once. It seems that `refuseOffLimits` looks only while some limit is in force. The same check is made again before any attempt, so the refusal is only late | Hopmail's |
| 6521 | A healed cluster does not finalise | In the second after a restore, the new roster's leader was killed before it had shared its first entry, and another member got an old disk. Two members then had empty logs, so the group elected nobody | Hopmail's. It may be undecidable, since two lost disks look the same |
| 8458 | The same | The simulated operator kept repeating an order that left out a server which the map no longer had, and was rightly refused | The simulator's |
