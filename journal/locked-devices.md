# Locked devices

This is the design of 0.5.0. [Only proof frees a device](proof-of-locks.md) has replaced its trust in hosts' disks.

**The problem.** After a restore, agents do again what they did after the backup, under new ids. 0.4.0 withheld the commands of old mail,
old timers and a quiet minute. Testers found one way round after another: an outcome that waited in a paused agent's mailbox, a step
after a read, a step on a timer. No mark can end that, since state is old work too: "step the tap at the next heartbeat" repeats on
new mail.

**The decision.** Ask the only witnesses that did not go back. A host syncs a line before each command, and after a restore reports the
lines beyond the cut. Their devices stay locked until a person unlocks them. See `host/Interlock` and `roster/DeviceLocks`.

## What a command costs

`experiments/commands/CommandCost.java`: three servers and a host in one process on three cores of a shared AMD EPYC virtual machine,
with one disk, and a device that answers at once. Each agent sends its next command on the outcome of its last. Medians of three runs
of 5 s, with ranges.

| | Before (`39e3dfb1`) | With the record (`c0e464ce`) |
|---|---|---|
| One agent, ms from command to command | 3.97 (3.73 to 4.20) | 5.06 (4.63 to 5.41) |
| 256 agents, commands a second | 20,600 (19,900 to 21,500) | 13,500 (13,300 to 13,600) |

So a command waits for one more sync, about 1 ms here, beside the three commits that it already had. With many agents, commands share
syncs, but the rate still fell by a third, with all four processes short of cores. A profile of that run had 11% of its samples in the search of
a device's last 16 lines, which is now one pass. The table is from before that change.
A read costs nothing more, nor does plain mail. A shared connector's command does not wait for its line, since a restore locks it whatever
the line says.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where locks are kept | In the roster's state. A host asks only about a command that its last answer does not allow | In the map: each of 5,000 reports would be a new map for every server. On the host alone: one that lost its disk a year after a restore could not tell that from losing it before its report, and would lock everything |
| How a host hears of an unlocking | With its next command for that device | Polling: a shared connector is locked on every host at once |
| The cut number in a line | That of the entry that released the command | The leader's current one: it would lock devices whose commands the backup has |
| A disk that cannot be written | The command goes [once the roster knows](bugs/restore/unreported-gap-hides-a-command.md) that the record has a gap | Holding the command: a failed memory card would stop a substation |
| A torn last block | The record begins again there | Dropping the block: it looks just like a synced block that has rotted |
| What a lock covers | A device's name on one host, under any local connector | The name on every host: `breaker-1` is another device at each substation |
| A second upgrade from older folders | Locks the hosts that sent commands since the first | Locking everything: most such upgrades follow a rollback on which nothing was sent |

## Wrong guesses

- **That equal counts mean that every repeat has come.** `RandomRestoresTest` first unlocked each lock as soon as as many commands had been
  withheld as lost, and a step acted twice in 3 of 8 seeds. A retry of a command that the backup had under way was counted, and no longer is.
  5 of 30 seeds still failed, none of them while a device was locked, since any new command counted too. So `unlock` now pairs each lost command with
  a withheld one of the same agent, device and digest, and the test's operator unlocks the moment that the roster allows it. New work that is the very same
  still passes for a repeat. The repeat then acts in its place, so the device gets no more of that command than was meant.
- **That a record which was written without an error is whole.** A hung disk takes its one write in the end, and lacks the commands that went meanwhile.
  So does the write that mends a failed disk. A restore just then left those devices unlocked. Now only a write that commands wait for vouches for the
  record, and an empty one is queued behind a write that hangs.
- **That a host needs to check only once.** A disk that turns read-only is usually mended by a reboot, after which its record looks whole.
  The roster therefore keeps the gap until a later process has moved the record's beginning.

## What cannot be seen

A host's folder that goes back with the servers' looks like one that never sent the commands. So does a read-only or hung disk, if the backup is older
than its failure and the restore comes before the rebooted host has reached the roster. Both are among the [assumptions](../docs/promises.md#what-they-assume).

`stranded-command-behind-withheld-one` needed the quiet minute to withhold its second command. It now checks that both commands for the host of a failed hop are refused. No second reader has checked that change.
