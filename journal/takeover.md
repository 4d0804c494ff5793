# Waits in a takeover, a rescue and a restart

These are the waits that were left beside [the compilers'](compilers.md), whose machines and workloads they share.

## A change of leader

A depot had 11,900 agents on two hosts. Times are in ms. The first pair of columns is from a machine whose load was three times its cores, and the second from
a busy machine of its own, so the pairs show where the time goes and do not measure the gain.

| Step | Kill, before | Hand-back, before | Kill, after | Hand-back, after |
|---|---|---|---|---|
| The election | 28 | 18 | 25 | 17 |
| The new leader's pass over its agents | 29 | 102 | 31 | 31 |
| Until the first host's offer has been read | 73 | 243 | 63 | 62 |
| Until both are answered | 65 | 80 | 40 | 88 |
| Until turns commit | 113 | 137 | 85 | |

A host offered its copies as a sorted map of boxed numbers, and was answered with a list that it made into a set. Little of that code had ever run. The offer is now an array of numbers,
and the answer a bit for each.

The floor is an election and two round trips, or about 40 ms here. The rest still grows with the depot. A killed process also keeps its sockets until Linux has freed its memory, and
about 150 ms of the bench's figure passed before any link closed.

## A rescue's window

With 25,000 agents to move, the window needed 0.6 s to grow from 256 to 1,024, since each doubling waited for four means of 50 ms. Then the bench's 25,000 calls to those agents slowed all commits,
and the window took that for a queue of its own. It fell to 350 for over a second, while the callers held nothing back. The source's leader used a third of a core.

| `EvacuationTest`, in the finite simulator | 25,000 agents have run, ms | Others' p99 on slow processors, ms |
|---|---|---|
| Means of 50 ms, and 25 ms of queue allowed | 580 | 141 |
| 100 ms of queue | 580 | 141 |
| That, with a least window of 512 | 440 | 191 |
| **100 ms of queue, and means of 10 ms** | 420 | 177 |

The simulator has no such callers, so it does not show what the longer queue gains.

## Reading the log back

Small entries had their whole file read ahead, and every home has small entries. So a restart read all of the log into the page cache, which on a virtual machine means fresh memory.
Reads now go past the cache. A group that has a quarter of the bytes or more reads the others' along with its own. Files are read ahead only where entries are too few for that, and too
many to be read one by one.

The first version joined only entries within 16 KiB of each other. In one run each, the disk threads took 2.9 core-seconds above their usual share while a server came back, and with it 0.8.
But a virtual disk gave 70 to 240 MB/s in requests of 32 KiB, and 760 to 2,100 in requests of 1 MiB. On the slowest, a depot needed 12 s to lead after a power cut, where the others needed 4.
The present rule came of that, and has not run on those disks.

## On separate machines

Three servers had 8 cores each, and three machines for hosts and the driver's had 4. These are single runs of `fa1b4fe`, which had full inlining and the first version of the reads.

| | `fa1b4fe` | 0.2.0 |
|---|---|---|
| A host with 25,000 agents is killed: recovery, s | 1.55 | 2.53 |
| A server is killed at 100,000 messages a second: recovery, s | 0.46 | |
| The worst wait at the kill, at the restart and at the hand-back, s | 0.57, 0.14, 1.37 | |
| `power-cut.toml`: recovery, s | 29 | Not recorded |

The hosts' machines were full in the last row, and the cluster was 20 s behind before its cut. The hand-back is now the worst moment of a return: the server has never run a leader's code.

## Not built

| Option | Why not |
|---|---|
| Noting the commit index in the log, so that a replay can begin before the election | Listening to leading took 0.6 s, in which the snapshot is restored anyway. After a restore from copies, such a note could be untrue |
| An index for each finished file, in place of the scan at a start | The scan took 0.3 to 0.6 s once [the log was short](disk-roof.md), and it is what finds damage before the member votes |
