# A server that has lost time counts as rebooted

A resumed server and a member that lags [could form a majority that lacks a commit](undetectable-rollbacks.md). A guest has no clock that survives a snapshot, but its peers have.

| Option | Verdict |
|---|---|
| Compare wall clocks | They are often set, and a wrong one must not stall a group |
| The hypervisor's generation id | Linux gives processes no portable way to read it |
| Keep offsets of monotonic clocks in the process | The usual laggard is a process that was down, and it would have forgotten them |
| **Keep those offsets in the machine's memory** | Chosen. The resumed server judges both its own note and its peer's |

A reading may be delayed, so it lowers a note by at most an eighth of the time since the last, and by at most 1 s. `LostTimeTest` has pauses of 55 s and clocks that differ by a tenth, which reboot nobody.
The bounds of 10 s and a minute were chosen, not measured. [0.8.0 lowered the first](#down-to-a-second). No real hypervisor was tried, and the simulator takes its snapshots between two of a server's processes.

## Down to a second

0.7.0 missed a rollback of under 10 s, plus 86 s for each day that the laggard had been away. The 10 s were there for late frames.
But a late frame only lowers a note, so a peer's note of a clock is never too high. It needs no allowance for delay, and no round trip. Only a member's own note does, and keeps its 10 s.

| Try | Result |
|---|---|
| Judge the peer's note to 1 s | Kept. `LostTimeTest` catches 1.2 s. A hundred pauses of up to 9 s at two members, with the third down, reboot neither |
| Less than 1 s | Not tried. The simulator's clocks differ by up to a tenth, which is half a second between two greetings |
| The same, with nothing else | Missed 1.2 s in one group, which then forked and halted. The likely cause is that greetings waited over a second for a handshake. With a fresh greeting ahead of each vote, and once a link is open, it passes |
| Let a note fall with each low reading, as before | By reading, the resumed server's own greeting took up to 1 s off the note that was to convict it. A reading that is over 1 s low now moves nothing |
| A note over 1,000 s old makes both members count as rebooted | Not built. Each return after a long outage would unsettle the leader |
| The same, only for a member that has no leader, in a group of odd size | Kept. Two majorities of four share two members, so two sites that wait long for an operator are spared |
| The same, for every such member of five | Wrong. [One returning server took the votes of a sound majority](bugs/log/returning-server-unverifies-its-majority.md) |
| Spare a member that has fresh notes of two others | Not enough alone. Two laggards that were cut off only from the resumed server are spared, and so is that server |
| Spare it, but let it win no election on the word of the member whose note is old | Kept. Any majority with a resumed server and laggards has a candidate on one side of an old note |
| Lower the minute of standing still | Not done. A clock that was set forward has the same readings as a stopped process. Each pause of that length, with one member down, would stall the group until that member returned |

**Cost.** With one of three members down, the group waits for it if another's monotonic clock stops for a second, or if the two that run have not spoken for 17 minutes. With all up it costs a commit.

**Left.** A rollback of up to a second, plus drift of up to another second, plus the delay of one greeting. A server that went back by 100 ms and one that was paused for 100 ms have the same memory and clock, so some bound must remain.
A pair with no note of each other's present clock is open, and not shown to be impossible.
In a group of five, an old note protects only the elections of the member that holds it, if that member is spared. So a candidate with no note of the resumed server is such a case too.

## A clock that is set forward

Take members A, B and C, with C down. In one run A is snapshotted at time t, commits with B, and is put back at t + d with its clock set to the present. In the other, A's process is only stopped from t to t + d. Then B goes down and C returns.
A and C have the same memory, disks and clocks in both. So whatever rule refuses the first also refuses the second, in which nothing was lost.

That was tried: a process that had been away for over a second counted as rebooted. With one member of three down, a plain restart of another then stalled the group.
12 of the 53 cases of `WitnessTest`, `LostTimeTest` and `RestartRuleTest` failed. `norDoTheyIfItsClockIsSetForward` could no longer even save the mail that it was to lose. So the case stays a limit, which groups of four end.
Only the hypervisor can tell the two runs apart. No machine with a generation id that a process can read was at hand, so that was not tried.

## Suspensions in the simulator

One seed in five suspends servers for 12 s. At first that fault failed one restore seed in 300, and was withdrawn. That run could not be rebuilt, so its cause is not proved. Searching for it found two things:

- Two suspensions of one server that overlapped put its simulated monotonic clock back by seconds. That broke 4 of about 100 restore seeds on the code of that day, though all with an exception, and none with a failed restore. It was the simulator's bug.
- A command's deadline could pass while its release was committing, and then lie ahead again, since the judged time stepped back by 8 ms. No work was lost, but the audit of marks failed. The dispatcher now keeps watching such a command.

A sleeping server alone does not explain it. Each try of a restore waits 10 s for one, and a healed cluster gets three tries.

The clock frames at first went through the log, and three tests then failed. Their causes were [bugs of elections](unsettled-groups.md), which had nothing to do with clocks.
