# Why a group sometimes waits for an operator

With one of three members down, a reboot of a second's machine stops the group until the first returns or an operator runs
`trust-disk`. So does one dead server after a power cut of all. This is the price of
[surviving one old disk](../docs/promises.md#what-they-assume), and no protocol with three members avoids it.

## The two runs

Take members A, B and C. A's disk stays intact, though B and C cannot know whether it will ever come back.

1. C is cut off. A and B commit an entry, and it is acknowledged. A dies. B boots from a disk that has gone back to before
   that entry, and C can reach it again.
2. C is cut off. Nothing is committed. A dies. B boots from its true disk, and C can reach it again.

Each run has at most one bad disk, so the promises cover both. B has the same disk in both, and no memory. C has the same disk
and memory. So they act alike. If they serve in the second run, they serve in the first, and lose acknowledged mail. They have
to wait for something that tells the runs apart: A, or a person who knows the disk.

For the power cut, let C lose power too. It then knows no more than before, so the argument stands.

## What does not help

| Idea | Why not |
|---|---|
| Wait a while, then go on | The runs stay alike for ever |
| A mark of a clean shutdown, or a counter, on the disk | It goes back with the disk |
| Ask C whether it was up to date | It cannot know what was committed after it last heard from A |
| Ask hosts and clients what they saw | The one that got the acknowledgment may be gone. Their word can show a loss, and never rule one out |
| A counter in hardware, raised at each sync | It would work, but most machines have none that is fast enough |

## What does

- A restart of the process alone keeps [evidence in memory](restart-evidence.md), and does not wait.
- [Four or six members](even-groups.md) go on in both cases.
- With `group_size = 5`, one member down and one rebooted leave three verified, which is a majority.
- Five members also wait after a power cut of all with one dead. Two of the four disks may be old, and those two and the dead
  one may have been the majority that committed.

`TrustDiskTest.aGroupThatWaitsForADeadMemberGoesOnAsTheManualSays` takes the way out of both cases, and `ProcessesTest` does so
for the first on real processes.
