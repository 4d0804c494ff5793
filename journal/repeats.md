# Knowing a device's repeats

**The problem.** IEC 104 numbers no events, and a station repeats those whose acknowledgment it has not had. Release 0.7.0 knew a repeat by its content, from two caches of digests. Model testers showed nine ways in which that dropped a new event or doubled an old one, three of them with no fault.

## On one host

A station can repeat only the end of what it has sent, in order. Urgent new events may come first. So `spool/Repeats` matches a connection's first events against the queue's tail.

| The event | Verdict |
|---|---|
| It matches, in order, and the run reaches the tail's end | A repeat |
| It matches, but the run stops short for a second, or a new event follows | A gap. Until then it is not acknowledged |
| The run begins within the last tick of the station's clock | A gap, since a contact may have bounced again |
| It equals an entry, out of order | A gap |
| It equals no entry | New. If it is later than the tail's last, the search narrows to what the station's window can hold |

| Option | Verdict |
|---|---|
| One cache, of one size | Still drops the third of valid, invalid, valid |
| The repeat must be exactly the tail's end | A station does not repeat all that it sent, and a full disk does not keep it all. One such event would double the rest |
| In order, and all is new after the first mismatch | Built first. It doubled or misplaced events in 6 of the simulator's first 88 seeds. An event that was withheld is not in the tail, so its repeat took a later entry's place, and the true repeats behind it found none |
| The same, but only a later event ends the run | Built second. One alarm ahead of the repeats doubled them all, which 0.7.0 did not |
| Nothing ends the run | Built third. A signal that became valid again with its old time, 52 frames back, would be a gap. A unit test of that failed |
| **A later event narrows the run to the station's window** | Chosen. `iec104/RepeatWindow` counts the events of the last 46 frames. After a restart each counts as full |

`appendOnce` keeps its meaning, since its caller says that no two events are equal, and may repeat them in any order.

A wrong guess: a bounce was thought to be ambiguous only with a coarse clock and a quick reconnection. A seed showed that the line can be cut in the middle of one, and come back much later.

## Events without a time

A repeated "on" and a new one are the same bytes, so no rule can tell them apart. If such an event matches at the start of a connection, the agent gets a gap in its place. To deliver it would let the recipe's agent switch twice.

That must not cost the first trip after every reconnection. A station hangs up if an acknowledgment is `t1` late, so one that is still there has had the earlier ones. The connector says so, and the tail keeps such events only for about a minute of a live connection.

## A change that is reported twice

`iec104/Echoes` first took any timed report for the copy of any untimed change of that value. So after an open and a close by command, a trip was dropped.
Now a report is left out in silence only if it says what the point's last change said, so the agent's picture stays right. The standard allows a delayed copy only of a spontaneous change whose type has no time. A report that may be such a copy is a gap, and any other is new.
A restart forgets the first report, so the spool looks for a change's other form among the digests that earlier processes left. A gap for every timed event just after a start was rejected, since it would cost the first trip of each station that sends only one.
A setting that says whether the station sends twice was rejected, since either default is wrong for some station.

## Across hosts

From level 9 the agent keeps the last 512 to 768 digests of each device, with each host's place among them (`source/EventTail`). The depot applies the same rule to what another host, or an earlier boot, has brought.

| Option | Verdict |
|---|---|
| No grant covers a spool | A spare still doubles its repeats, and so does a standby once the device moves to it |
| Only the agent matches | It would not work before finalising, and a depot cannot hold back an acknowledgment to the station |
| **Both match** | Chosen |

A host can fall behind the tail. Its events are withheld, with a gap, if it took them before the dropped entries were taken, or if their times lie among those entries'. The first test alone failed in the simulator, where a station had kept events for a standby that was down.
The second would silence a spare for good if its station's clock was set back. So it holds only for a host whose own times go on, within an hour of another host's last call, or at a connection's start for times that another spool has brought.
A connection's start is its first 10 s. It goes on for up to 5 minutes, until the device is idle or has sent as many events or frames as it can repeat.

Only one host at a time may bring events without a time. Another's become a gap if it took them within 5 s of the last, or at a connection's start. Without a standby, the start costs only those that equal a recent one. A host that has lost its spool counts as another.
A standby can lag by `t1` and keep its connection. So the span is 5 minutes while it has brought fewer such events than the agent has had. A flat 5 minutes failed the test of a standby that is left alone.
A backlog or a frozen host can lag by more. So the span has no end until the standby has seen its device idle, and again after 5 minutes with no sign of life. Counting alone would be sound too, but a standby that gets no copies would then turn years of events into gaps.

Times do not order the events of one tick, and a match may be chance: of `x q y x`, one host brings `y x`, and the other's first `x` matches the second. So a host that skips an entry of the last tick, or lacks one, adds nothing more to that tick.
A host's gap may reach the agent before another host's older events. It is then told again before that host's next event, unless the other has gone past that tick.

An interrogated or cyclic value has no place in the tail. It becomes a gap if another host has brought what it took over 1 s later, and so does any event that the tail lacks. A paused host defeats that test of clocks. So a gap also follows if a host repeats an event that the agent had before that host's value.

One gap stands for several events only within one call. It first stood for a second's events, but the agent may have read its device before the last of them.

## What only another process knew

Four cases were first left open. In each, the one process that could place an event had gone, and the depot guessed from clocks. Now the agent keeps what that process knew, and an event that it cannot place is a gap.

| What it keeps | So that |
|---|---|
| A digest that a change's two reports share, and which process took the first | [The second is a gap](bugs/sources/second-report-acts-at-a-spare.md), whatever the station's clock says |
| That a spool has refused events, and the latest time that followed | [None of them comes late](bugs/sources/refused-event-comes-late-from-a-new-disk.md) |
| The last time of each host that servers have checked | [A fast clock puts no old event first](bugs/sources/fast-host-brings-back-an-old-event.md) |
| Whether a host has just repeated the others' last event | [A takeover gives its gap at once](bugs/sources/standby-goes-on-without-a-gap.md) |

To withhold every older event after a reboot would have been simpler, but a station with priorities would lose its routine events at each power cut.
An unchecked time was first compared with the device's time as it stood. Three of 460 seeds then lost a spare's events, since the simulated station's clock is years behind. The device's last known offset now counts.

One order cannot be proved. A spare whose clock is behind takes events without a time during a cut, and restarts before it ends. If the device then returns to a host that has older events, those may follow, behind a gap.
To count the spare's events as taken on arrival would make dead letters of any backlog that waited for its turn.

A new disk stores its first events at level 8, which has no room for the shared digest. For a `PointValue` it is worked out later. Any other event with a time, among the first 1,024, is a gap if the agent has just had a change without one.

## An agent's first news

A new spool cannot tell a first start from a loss, and an agent that has had no event of the device has no mark to compare with.

| Option | Verdict |
|---|---|
| A gap before every first event | Sound, but each agent's first message would be a gap, even in a trial |
| Acknowledge no first event until the cluster knows of its queue | A host that is cut off could take no event for a new agent |
| The roster knows each spool's devices | A device that is added during a cut is missed |
| The roster knows each disk, by a file on it | An image from before the first event has that file |
| **The roster knows each host's first life of its spool** | Chosen. A life is a number in the machine's memory, beside the queues' notes (`source/SpoolLife`) |

A queue's first notice bears the life. The depot's leader asks the roster, and the notice is held back only if that is the host's first life and the device has never left a host. The roster keeps just the first life, so it does not matter whether a later one has been reported yet.
So after a host's first reboot, every agent's first event from it follows a gap. That cannot be narrowed, since [a reboot hides an image](spool.md#images-and-read-only-disks). Hosts that ran 0.7.0 count as rebooted.

A mark from before level 9 names no host. After each removal the leader asks the roster whether such a mark's device has lost its host, and only then gives a gap.
The devices that have left a host were first a set of names. `UncountedMemoryTest` failed, since it grew for ever. It is now a filter of 32 KiB, which took 1.9% of other names for its own in a model with 10,000.

A host may lose its disk before it has ever reached the roster. Its next start is then the same as a first, on its own disk and in the cluster, so only the table's first two options could cover it. The agent has had no event, and so has no picture that the loss could make wrong.
If a device never speaks again after its disk was lost, nothing at its host names its agent. Depots could tell it, if the map had each host's present life. That was not built, since each reboot would then change the map.
A device that only grants or a trial's hosts name is not in the register, so a removal of its host is missed too until its agent has had an event.

## How it is checked

`hopmail sim --stations` has a station that bounces and repeats, with failing disks, a standby or a spare. It may also report each change in two forms. Each seed checks that every event acts once and in order, or that a gap stands in its very place. With sound disks a gap excuses only an event that has an equal, unless a standby meets a coarse clock.
