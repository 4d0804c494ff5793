# A server that has lost time counts as rebooted

A resumed server and a member that lags [could form a majority that lacks a commit](undetectable-rollbacks.md). A guest has no clock that survives a snapshot, but its peers have.

| Option | Verdict |
|---|---|
| Compare wall clocks | They are often set, and a wrong one must not stall a group |
| The hypervisor's generation id | Linux gives processes no portable way to read it |
| Keep offsets of monotonic clocks in the process | The usual laggard is a process that was down, and it would have forgotten them |
| **Keep those offsets in the machine's memory** | Chosen. The resumed server judges both its own note and its peer's |

A reading may be delayed, so it lowers a note by at most an eighth of the time since the last, and by at most 1 s. `LostTimeTest` has pauses of 55 s and clocks that differ by a tenth, which reboot nobody.
The bounds of 10 s and a minute were chosen, not measured. No real hypervisor was tried, and the simulator takes its snapshots between two of a server's processes.

## Suspensions in the simulator

One seed in five suspends servers for 12 s. At first that fault failed one restore seed in 300, and was withdrawn. That run could not be rebuilt, so its cause is not proved. Searching for it found two things:

- Two suspensions of one server that overlapped put its simulated monotonic clock back by seconds. That broke 4 of about 100 restore seeds on the code of that day, though all with an exception, and none with a failed restore. It was the simulator's bug.
- A command's deadline could pass while its release was committing, and then lie ahead again, since the judged time stepped back by 8 ms. No work was lost, but the audit of marks failed. The dispatcher now keeps watching such a command.

A sleeping server alone does not explain it. Each try of a restore waits 10 s for one, and a healed cluster gets three tries.

The clock frames at first went through the log, and three tests then failed. Their causes were [bugs of elections](unsettled-groups.md), which had nothing to do with clocks.
