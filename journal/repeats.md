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
A setting that says whether the station sends twice was rejected, since either default is wrong for some station.

## Across hosts

From level 9 the agent keeps the last 512 to 768 digests of each device, with each host's place among them (`source/EventTail`). The depot applies the same rule to what another host, or an earlier boot, has brought.

| Option | Verdict |
|---|---|
| No grant covers a spool | A spare still doubles its repeats, and so does a standby once the device moves to it |
| Only the agent matches | It would not work before finalising, and a depot cannot hold back an acknowledgment to the station |
| **Both match** | Chosen |

A host can fall behind the tail. Its events are withheld, with a gap, if it took them before the dropped entries were taken, or if their times lie among those entries'. The first test alone failed in the simulator, where a station had kept events for a standby that was down.
The second would silence a spare for good if its station's clock was set back. So it holds only for a host whose own times go on, or within an hour of another host's last event.

Only one host at a time may bring events without a time. Another's become a gap if it took them within 5 s of the last, or in the first 10 s of a connection. A host that has lost its spool counts as another.
A standby can lag by `t1` and keep its connection. So the span is 5 minutes while it has brought fewer such events than the agent has had. A flat 5 minutes failed the test of a standby that is left alone.

An interrogated or cyclic value has no place in the tail. It becomes a gap if another host has brought what it took over 1 s later, and so does any event that the tail lacks. A paused host defeats that test of clocks. So a gap also follows if a host repeats an event that the agent had before that host's value.

One gap stands for several events only within one call. It first stood for a second's events, but the agent may have read its device before the last of them.

## What is left

| Case | Result |
|---|---|
| A station repeats over 512 events to a host that has lost its spool, or to a spare over an hour later | They act twice |
| A standby, a clock that ticks slower than contacts bounce, and a lost connection | Equal events of that tick may be left out or out of order, near a gap. Rarely one comes after a later tick's, which [the simulator shows](changed-tests-0.8.0.md#what-the-stricter-check-finds) |
| A disk refuses an event, and the station repeats it | It may come after later events, followed by a gap |
| A host restarts between a change and its timed copy | Both act |
| A standby takes an event without a time over 5 minutes after the other host | It acts twice |
| A host with events in its spool stays away, and its standby goes on | The gap comes only when it returns or is removed |

## An agent's first news

If a disk is replaced before an agent has had any event of a device, the agent hears of no gap. The new spool cannot tell that from its first start, and the agent has no mark.
The only sound rule is a gap before every first event, which would change each agent's first message. It was not built. What was built is narrower: a loss is acknowledged only once a reboot could not hide it.

## How it is checked

`hopmail sim --stations` has a station that bounces and repeats, with failing disks, a standby or a spare. Each seed checks that every event acts once and in order, or that a gap stands in its very place. With sound disks a gap excuses only an event that has an equal.
