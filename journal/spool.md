# The spool

**The problem.** With a host restart during a cut, all 500 waiting events were lost, since they waited in memory. IEC 104 numbers no events and wants an acknowledgment within seconds, so the device cannot be the buffer.

These choices were made by reasoning about the faults below, and checked by `SpoolTest`. No alternative was built.

| Question | Option | Why not, or why |
|---|---|---|
| Numbering | One counter on disk | An old copy of the folder uses numbers again, and new events pass for old |
| | A log's epoch, from the clock | A substation's clock may be wrong just when its disk is new. A lower epoch's events are dead letters |
| | **A random boot for each process, and after each failed write** | Needs neither clock nor memory. The agent keeps 4,096 boots |
| Layout | One log for the host | One sync serves all, but one absent agent pins every segment, and fills the spool for all |
| | **A queue for each device and agent** | A sync for each queue. None holds up another |
| When full | Drop the oldest | The first events of a disturbance explain the rest. Numbers that are under way would also have to be taken back |
| | **Refuse the newest** | The notice then falls in its right place, with an exact count |
| Remembering a loss | Write a record | Fails on a full disk, which is when it is needed |
| | **Delete a marker** | Works on a full disk. A lost folder and a copy lack the marker too, so one rule covers all three |
| A lost folder | Always tell the agent | Every agent's first message would be a gap |
| | **A notice that the depot delivers only after a jump** | An agent that has never had the source may join anywhere, so it sees no jump. The rule is deterministic, and a replay is a duplicate |

A second reader found four losses that gave no gap or took sound events with them, and saw each fail in `SpoolTest`:

| Loss | Now |
|---|---|
| The oldest or newest segments were deleted | The marker names both. That costs a small synced write for each segment that is begun or deleted |
| The open segment was deleted, so later events were read at the wrong offset | A short read starts again from the file's beginning, and ends that segment |
| A read-only disk, where the marker cannot be deleted | The notice is sent from memory. To withhold the acknowledgment would stop the station's commands |
| A restore | The marker has the era |

A crash between the sync and the acknowledgment makes the device repeat an event, which would get a new number. `appendOnce` compares time and content with the last 1,024. The first choice, 256, was too few: an IEC 104 station repeats up to 12 frames of 22 events. Those digests count only once their events are synced, or a repeat could be left out for an event that the crash had lost.

A backlog goes 2 KiB at a time, for the reason in [thin lines](thin-lines.md). That bounds a host to about 20 small events for each round trip and commit.

## Images and read-only disks

Two losses still gave no gap: a whole disk that went back to an image, and events that a read-only disk refused before a restart. The disk shows neither.

Nor can the cluster. Let a host be cut off and stop. In one run it stays off for a day. In another it is imaged, runs, acknowledges events, and is put back. Its disk, its clock and the cluster are then the same in both, so a rule that always reports the second also reports the first.

| Option | Verdict |
|---|---|
| Each boot names the last position of the one before, and the depot compares | It finds an image only if later events had been forwarded, and those are not the ones that are lost |
| A gap at every start | Sound, but each upgrade and each crash of the process would bring one |
| **A note in the machine's memory, as servers have** | Chosen (`spool/QueueNote`). With the note, a start knows whether anything is missing. Without it, the agent gets a gap |

So each reboot now gives a gap. It raises no alert, or a power cut would raise one for every device, and operators would learn to ignore them. The price is that an image and a reboot are reported only to the agent.
A note costs one small write and a rename in `/dev/shm` for each sync.

A queue that is on neither the disk nor the note is new, as far as its host can know. Its first notice is delivered to an agent that has had that source, and to any other [unless the roster vouches for the spool](repeats.md#an-agents-first-news).
