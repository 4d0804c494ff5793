# Keeping the record check true to the rules

The [record check](../faults/record-check/README.md) was written for 0.3.0. The fixes replaced its rules for where a command acts, for refusals and for
clocks, so its judge had to follow. Each change that accepts more was written by one model and read by another, and has planted near misses that must still fail.
Its README lists what it excuses.

Four models worked on it in turn. Each reader found rules that accepted too much, such as a refused move that adopted a host. Each also met right behaviour
that the judge called wrong, such as a crash that took an agent to the very host that it had asked for. Those failed records were judged again, and not run again.

Its runs found [a put-off timer that cost commands](bugs/commands/put-off-timer-refuses-commands.md) and [a parked agent that no list showed](bugs/operations/parked-agent-is-not-listed.md).
None showed lost, doubled or reordered mail. Two early runs stalled on an overloaded machine, and that cause was not proved.

## Five layouts on eight cores

Seed 1701, which had [stalled in four layouts](bugs/mail/record-check-passes-broken-records.md#stalls) on four crowded cores, ran again on `4476797a`, for 210 s in each, on eight cores of its own.

| Layout | Result |
|---|---|
| `default`, `district1`, `wide` | Passed |
| `five` | **Stalled.** An agent of 1.1 MB was hopping about once a second, with 233 messages waiting. It was not traced further, and loss could not be judged |
| `short` | **Failed.** A sound agent was paused, since two of its hosts were killed while it handled an arrival. That is [the known limit of blame](whom-to-blame.md) |

The same run on `a8ef242f`, again on eight cores of a busy machine, stalled nowhere. A model that had written none of the code made it.

| Layout | Result | Acknowledged | Agents' mail | Commands | Faults | Slowest recovery |
|---|---|---|---|---|---|---|
| `default` | Passed | 75,234 | 110,701 | 8,476 | 60 | 15 s |
| `district1` | **Failed** through [a mistake of the judge](bugs/commands/judge-takes-old-hop-failure.md). The mended judge passes that record | 71,008 | 64,447 | 7,831 | 58 | 41 s |
| `five` | Passed | 89,815 | 77,876 | 9,260 | 66 | 86 s |
| `short` | Passed | 82,841 | 120,980 | 9,769 | 56 | 27 s |
| `wide` | Passed | 86,995 | 82,979 | 10,535 | 47 | 44 s |

Five of the 35 episodes were not dealt. The judge passed three made-up wrong records: a hop that neither happens nor fails, a failure that is told twice, and a shared command that is refused without cause.

## Backups, a restore and locks

For 0.5.0 a model that had written none of the code extended the check. Each run now takes backups throughout, verifies each, and restores the last, which was taken while servers failed.
The agents' logs are chains of nonces, so the logs after the restore show exactly which turns the cut had. The judge holds them against what had been acknowledged before that backup began.

It also read the three changes that builders had made to the judge.

| Change | Verdict |
|---|---|
| A double that only a later opening acknowledged | Only stricter. It now has a test |
| A creation's message may follow its creator's waiting mail | Needed, since a failed creation can be tried again. But mail that had been discarded still counted as waiting, which it no longer does |
| An early expiry after a whole depot's restart | Too wide. A server counted as away if any host was cut off from it, which is nearly always so, and a rolling restart counted too. Most servers must now have started together, while the rest were away from them |
| An expiry once most clocks show the deadline | That is early by true time, and no depot has restarted. [The system does so by design](steady-clock.md#options). It is no longer excused: it fails the line E23, and is a known issue |

Three short trials came first, in the default layout, on three cores of a machine with a load of about 90.

| Seed | Episodes | Result |
|---|---|---|
| 1 | `starve` | **Stalled** after the unlocking, through the check's own mistake: its mock gateway compared incarnations without eras. All else held |
| 2 | `kill_all`, `clock_jump` | Passed |
| 3 | `swap_host`, `one_down`, `kill_majority` | **Failed.** A sound agent was paused. Its host was killed, frozen, cut off and killed within 25 s, the last two during one timer's turn: [the known limit of blame](whom-to-blame.md). One backup failed at once, since it began while every server was dead |

An earlier run, of seed 7 in `district1`, stalled and logged that one host had ended with status 129. That is a JVM's status after SIGHUP, which neither the system nor the check sends.
Its folder was not kept, so the sender is not known. The stack dumps that follow a stall are not the cause: it came minutes earlier, and 60 starting processes that were sent SIGQUIT never ended so.

### Seed 3705

The seed was chosen once, and each layout ran once, on `c7b9cf35`, on a busy machine. `default` dealt from the whole deck, and the others from lists of episodes that it had not reached.

| Layout | Cores | Seconds | Result | Acknowledged | Faults | Backups verified | Slowest recovery |
|---|---|---|---|---|---|---|---|
| `default` | 6 | 300 | Passed. A step of the new judge took quadratic time, so it was stopped, mended, and run on the same record | 123,824 | 79 | 16 | 56 s |
| `short` | 4 | 360 | Passed | 132,683 | 99 | 14 | 110 s |
| `district1` | 6 | 300 | **Failed** E7, as below. All else held | 119,429 | 87 | 16 | 64 s |
| `wide` | 4 | 100 | **Stalled**, so loss and the restore were not judged | 103,129 | 73 | 0 of 6 | 127 s |

The first three each restored their last cut. It lacked nothing that had been acknowledged, no device was operated again, and all 63 plants were caught. No run halted a group, or locked a device before its restore. `five` was not run.

In `district1` an agent asked for a host that was down, heard that the hop had failed, and had three commands refused for that. Three seconds later it recorded a command and a read, just as a drain took it
to that very host. Both were performed there. That is the host that they were bound to, and their outcomes were true, but [the manual](../docs/developing/devices.md#where-a-command-acts) says that they are refused. It [has since been fixed](bugs/commands/hop-overtakes-refusal.md).

In `wide` five servers and six hosts shared four cores. The first agent that the stall named was running and hopping about once a second, with 1,932 messages waiting, like [earlier stalls](bugs/mail/record-check-passes-broken-records.md#stalls).
The judge also called one creation's host unasked for. That was its own mistake: the run had ended three turns before the creator's was read. It now passes over such a creation in a stalled run.

## Groups of four, moves, backlogs and differences

A model that had written none of the code added the layout `four` and the episodes `power_cut` and `backlog`. Every other deploy is now staged, and each turn edits a map and a value that is saved by difference.
It also read the changes that builders had made to both outside checks.

| Change | Verdict |
|---|---|
| An election excuses an unknown refusal in any depot that the host was in around then | Needed, since hosts move. But its plant had been moved to a depot that does not exist. It is now in every other real depot, and a test has a depot that the host had left |
| `flood`, `late_copy` and `verify --overload` fill a mailbox by a slow handler | Needed, since a paused agent's has no cap. Both episodes still get their refusals: 178 of 180 knocks in one `flood` |
| `verify` excuses an early expiry after a blackout | Too wide. The outcome must now give that cause |
| Under overload, witnesses forget what `verify` has copied | As strict, since a digest proves the copy. But the load is lighter, so goodput cannot be compared with earlier runs |

A builder's run of `grow_shrink` had stalled and broken the line "one incarnation", and its record was not kept. The check could cause that false alarm itself: the Java client buffered its record, and a stall kills it.
A passing record that was cut short without the client's last 90 lines showed "mail that no client sent", as it would have at 161 of 999 moments. The client now writes each line at once.
That is the likely cause, and is not proved. The stall is unexplained, and did not recur in the four such episodes below.

| Seed | Layout | Episodes | Result | Acknowledged | Slowest recovery |
|---|---|---|---|---|---|
| 5101 | `default` | 11 from the deck, before these additions | Passed | 74,679 | 19 s |
| 5102 | `four` | `power_cut`, `grow_shrink`, `clock_jump`, `flood`, `deploy`, `old_disk`, `move_hosts`, `backlog` | Passed | 153,590 | 116 s |
| 5103 | `default` | `late_copy`, `grow_shrink` three times, a staged `deploy` | Passed | 93,143 | 27 s |
| 5105 | `default` | Drawn from the deck, on `5aee681d`: `spare_takes_over`, `drain`, `backlog` | Passed | 52,302 | 15 s |

Each ran once, on eight cores of a busy machine. The 116 s, of 120 allowed, were those of an agent that hopped 1.3 times a second with up to 981 messages waiting. The one whose mail had spilled answered in 11 s.

### Verify with four and six members

`hopmail verify --group-size 4 --district-size 0 --seed 5104` dealt every fault on those cores, and then **its backup timed out**. The two hot witnesses had fallen behind, with over 5,000 messages each, and took four or five turns for each hop.
A hop carries its agent's mail through the log, and one server was seen to write 190 MB a second after the load had stopped. The run was stopped after four more minutes, when they still had 4,199 and 2,639 messages, so loss was not judged.

Shorter runs, with `--faults POWER_CUT_EVERYTHING,OLD_DISK --duration 30s`, held every promise: one with four members (18,860 saved) and one with six (25,189). No run with three was made for comparison.

## Sources, feeds, broadcasts and rejections

A model that had written none of the code added eight lines to the judge, from the recipes and the OpenAPI file alone. They have 25 plants, and each line has at least one.

| Promise | What is done | What it is held against |
|---|---|---|
| Sources | Two bridges send each log at once. They crash, go back by up to 700 records, and overtake themselves. A relay reuses its positions. After the restore all rewind | The agents' logs |
| Feeds | Every fourth turn emits its nonce. Readers lose a tenth of their pages before they store them. One has a filter, and one lags behind a feed of 1 MiB | The logs and the devices' calls. Rows and gaps must add up exactly, also after the restore |
| Broadcasts and searches | Tags change, and agents hop and retire. Callers give up, repeat, and reuse ids | When each agent surely had its tag, and when it may have. The broadcast's own counts |
| Rejections | Three agents reject bad and unreadable mail. Their hook also writes without rejecting | The logs, the replies and the feed |

It found one promise that said too much. A source's record created an agent, and mail that had waited for that name was handled ahead of it, though "the message that creates an agent is ahead of all others".
A source creates its agent with no first message by design, since that would have no position. The manual now says so, and the system is unchanged.
Status also showed several `rejected` alerts, with different counts, for one agent that hopped.

Each run had six cores, which builds and other tests also used, on a machine with a load of 60 to 95.

| Seed | Commit | Layout | Episodes | Result | Acknowledged | Sources' records | Slowest recovery |
|---|---|---|---|---|---|---|---|
| 6101 | `732dec3b` | `default` | 12 from the deck, before these additions | Passed | 120,861 | | 41 s |
| 6102 | A draft of `26f95dce` | `default` | None | **Did not start.** The check's own grant lacked `If-Match` | | | |
| 6103 | The same | `default` | `kill_majority`, `isolate`, `kill_leader` | **Failed** on the creating record above, and one plant found no place. The mended judge passes that record | 19,290 | 2,412 | 14 s |
| 6104 | `9aed0a73` | `district1` | None | **Did not start.** That commit had no `turn.reject` | | | |
| 6104 | A draft of `26f95dce` | `district1` | `move_hosts`, `silent_kill` | All held, and then **a plant crashed the judge**. The mended one catches all 90 in that record | 73,594 | 8,276 | 111 s |
| 6105 | `f86e9955` | `four` | `stop_leader`, `power_cut` | **Stalled**, so loss and the restore were not judged. All else held | 42,804 | 6,481 | Over 120 s |
| 6106 | `f86e9955` | `short` | `long_outage`, `mid_hop`, `drain`, `stop_leader` | Passed | 76,630 | 9,321 | 66 s |
| 6107 | `f86e9955` | `four` | `power_cut` | Passed | 48,413 | 5,413 | 45 s |
| 6108 | `22fbecfa` | `default` | `drain`, `kill_leader`, `old_disk` | Passed | 37,938 | 4,232 | 51 s |

In 6105 every group had a leader, and agents ran and hopped, but one had 1,531 messages waiting. Other work alone filled those cores just afterwards, so the likely cause is too little CPU, as in earlier stalls.
That is not proved. Run 6107 was made to see whether a group of four always stalls after a power cut, and does not cancel that failure. The layouts `wide` and `five` were not run, nor were 17 of the 39 episodes.

`hopmail verify --group-size 4` ran once with every fault at `47ee7abb`, on eight cores of its own, with seed 45683. Every promise held, and its agents came to rest in 6 s.

## Why runs stall

The record of 6105 shows what its late agents did. After two of its hosts are lost, an agent's next 256 messages [each wait for a commit](whom-to-blame.md#a-suspects-backlog-is-slow).
On the crowded cores such a turn took 100 to 150 ms, so `hot-2` handled under ten messages a second while about 25 came. It crawled from 107 to 146 s, lost its host again as it caught up, and crawled from 153 to 193 s.
The wait ran out at 192 s. Its last turns were at full speed, so it was slow and not stuck.

The cores were crowded by work that was meant to yield. Linux's autogroups make `nice` and `SCHED_IDLE` count only among the processes of one terminal. Two tests showed that this was the cause:

| Test | Sharing the cores | With the cores to itself |
|---|---|---|
| Seed 6105, until all agents answered after `stop_leader` | 40.5 s | 3.0 s |
| The same after `power_cut` | Over 120 s | Within the episode's 37 s, which include replacing the server |
| Run 7102, whose priority was raised half way through | 126 and 113 s | 3 to 20 s, in five episodes |

The second run of 6105 had seven cores and `89ad28da`, and the first had six and `f86e9955`. In 7102 nothing but the priority changed, although a run of `verify` had also shared its cores during the first wait.

The first record of 6105 can never be judged for loss. So a late answer no longer ends a run. It still fails it, but the hosts' faults then pause, and the run goes on to its end.

## The last runs of 0.5.0

A model that had written none of the system made these runs on a busy machine, and then the [change to backups](bugs/restore/fast-log-outruns-backup.md). It added the layout `upgrade`, the episodes `canary_deploy` and `reshape`, and a line for broadcasts' own agents.
**Late** means that an agent took over 120 s to answer, which fails a run. No run showed lost, doubled or reordered mail, or a wrong answer.

| Seed | Commit | Layout | Cores | Episodes | Result | Acknowledged | Slowest recovery |
|---|---|---|---|---|---|---|---|
| 7102 | `89ad28da` | `upgrade` | 7, shared | `kill_leader`, `move_hosts` | **Late**, and a sound agent was paused by [the known limit of blame](whom-to-blame.md). All else held | 145,079 | 126 s |
| 6105 | `89ad28da` | `four` | 7 | `stop_leader`, `power_cut`, `drain`, `mid_hop`, `old_disk`, `long_outage` | Passed | 51,205 | 16 s |
| 7104 | A draft of `dcd33c08` | `wide` | 7 | `reshape`, `canary_deploy`, `twin_host`, `swap_host`, `replace_server`, `late_copy`, `handler_exits` | Passed | 103,129 | 46 s |
| 7105 | A draft of `5245fd7f` | `five` | 7 | `late_order`, `trust_disk`, `damaged_disk`, `flood`, `clock_jump`, `broken_deploy` | Passed | 73,185 | 32 s |
| 8201 | `3278ab63` | `upgrade` | 5 | `backlog`, `move_hosts`, `mid_hop` | **Late**, while a build shared its cores. All else held | 167,199 | 139 s |
| 8202 | `8ece4f39` | `default` | 5 | `isolate`, `deploy`, `stop_leader`, `calm`, `grow_shrink`, `empty_disk`, `flood`, `kill_leader`, `drain`, `one_way` | **Late**. All else held | 184,695 | 155 s |
| 8203 | `8ece4f39` | `district1` | 5 | `canary_deploy` | **Stalled** through the check's own mistake, so loss was not judged | 35,922 | |
| 8208 | `8ece4f39` | `district1` | 7 | `late_copy`, `black_hole`, `old_disk`, `swap_host`, `kill_majority`, `silent_kill`, `term_host`, `canary_deploy`, `rolling_restart` | Passed | 83,788 | 18 s |
| 8204 | `8ece4f39` | `short` | 5 | `kill_all`, `bridge`, `broken_deploy`, `long_outage`, `one_down`, `stop_all`, `flap`, `lag`, `twin_host`, `handler_exits` | **Late** twice. All else held | 264,536 | 191 s |
| 8205 | `8ece4f39` | `four` | 5 | `starve`, `power_cut`, `one_clock` | **Late**. All else held | 108,926 | Over 120 s |
| 8206 | `8ece4f39` | `five` | 5 | `clock_jump`, `trust_disk`, `damaged_disk`, `late_order` | **Late** twice, and a sound agent was paused for its hosts' deaths, which was not traced. All else held | 160,227 | 188 s |

`8ece4f39` is the release's code, and `3278ab63` its parent. Neither ran the layout `wide`, nor the episodes `reshape`, `replace_server`, `spare_takes_over` and `sabotage`.

Every run on five cores that got through its episodes was late. Each also shared them at times, with the end of the run before, a build or a script. Those waits were not traced, so [the cause above](#why-runs-stall) is only likely.

In 8203 the sound canary waited, as the manual says it must, since the check kept poisoning an agent of its share. The judge also called the candidate's turns undeployed, because the check recorded a canary only at its end.
It now records the start, and sends no poison during that canary. Run 8208 has both changes.

### `hopmail verify`

All had seven cores, and every fault unless the row names some.

| Seed | Commit | Options | District size | Result |
|---|---|---|---|---|
| 7101 | `89ad28da` | `--overload` | 0 | Passed |
| 7103 | `89ad28da` | `--overload` | 1 | **Failed**, since its backup timed out. The other 24 lines held |
| 7103 | With fresh snapshots for backups | `--overload` | 1 | Passed. The backup took three attempts |
| 7107 | A draft of `5245fd7f`, patched to take six backups | `--overload --faults DEPOSE` | 1 | Passed |
| 8101 | `3278ab63` | `--overload` | 1 | **Failed**, since its backup timed out. The other 24 lines held |
| 8102 | `8ece4f39` | `--overload` | 0 | Passed |
| 8103 | `8ece4f39` | `--overload` | 1 | **Failed** likewise |
| 8105 | `8ece4f39` | `--group-size 4 --upgrade-from`, `--faults POWER_CUT_EVERYTHING,OLD_DISK,ISOLATE,DRAIN` | 0 | Passed |

Groups of six were not run, nor was every fault without overload.

In an earlier run on three cores, a host was found dead just after a pause of about 118 s, and its log was not kept. Seed 11 on `78e303fb`, patched to pause four hosts that long while a server was added and removed, passed with no death.
The cause is unknown. `verify` now gives such a process's exit status.

## The last runs of 0.6.0

A model that had written none of the system made these six runs, and repeated none. Each had 200 s of faults and eight cores of a busy machine, and caught all 95 plants.
No run showed lost, doubled or reordered mail, a wrong outcome or a late agent.

| Seed | Commit | Layout | Episodes | Acknowledged | Faults | Result |
|---|---|---|---|---|---|---|
| 92701 | `2358ac17` | `default` | `swap_host`, `kill_majority`, `rolling_restart`, `kill_all`, `mid_hop`, `trust_disk`, `calm`, `black_hole`, `long_outage`, `empty_disk`, `flood` | 89,678 | 66 | Passed |
| 92702 | `2358ac17` | `upgrade` | `upgrade_half`, `replace_server`, `take_back`, `twin_host`, `upgrade_all`, `stop_leader`, `finalise`, `spare_takes_over`, `drain`, `late_copy` | 95,645 | 57 | Passed |
| 92703 | `2358ac17` | `wide` | `old_disk`, `term_host`, `black_hole`, `trust_disk`, `damaged_disk`, `twin_host`, `late_order`, `isolate`, `empty_disk`, `silent_kill`, `kill_leader`, `handler_exits`, `long_outage`, `kill_majority` | 76,479 | 63 | Passed |
| 92704 | `2358ac17` | `four` | `silent_kill`, `canary_deploy`, `damaged_disk`, `lag`, `stop_all`, `grow_shrink`, `flap`, `flood`, `twin_host`, `clock_jump` | 75,092 | 68 | **Failed** E23. All else held |
| 92705 | `2358ac17` | `district1` | `spare_takes_over`, `kill_all`, `replace_server`, `rolling_restart`, `long_outage`, `kill_leader`, `bridge`, `term_host`, `drain`, `late_order`, `canary_deploy` | 87,395 | 66 | Passed |
| 92706 | `2358ac17` | `short` | `replace_server`, `handler_exits`, `clock_jump`, `grow_shrink`, `canary_deploy`, `kill_leader`, `silent_kill`, `move_hosts`, `kill_majority`, `kill_all`, `trust_disk` | 87,530 | 72 | Passed |

### Seed 92704

In `clock_jump` the four servers were 130, 25, 25 and 0 s ahead, and the hosts were right. Two reads expired 9.8 s early, and a command that had 600 ms expired 327 ms early.
All three deadlines were counted from their turns. By its code, `EffectDispatcher.mayHaveTimeLeft` holds no read, and no command with under 2 s left.

That is within [the assumption about deadlines](../docs/promises.md#what-they-assume). But at that commit the known issue said that such a deadline needs a jump of every clock, and the manual named neither exception.
It is not fixed. Two tries at a simulator test, with a deadline of 2 s and all servers 120 s ahead for about a second, did not show it.

### What they judged

| Promises | Occasion |
|---|---|
| The requirements' four, and all of the manual's on messages, agents, devices, reads, history and admin requests | Every run, within [the check's limits](../faults/record-check/README.md#what-it-does-not-judge) |
| Chasing, and crashes in mid-hop | Every run has hops while hosts die. Only 92701 aimed kills at a hop |
| Upgrades can go back | 92702, from 0.5.0 |
| A drained host is safe | 92702 and 92705 |
| Timers are on time; a host leaves only when drained | 92701 |
| Clocks that jump expire nothing early | 92704 and 92706 |
| The fleet's size and rate, a region's drain, limits, near quorums, lost regions, and the loss of unsynced writes | None. The check has no layout or episode for them |

The lines K1, K6 and K19 counted nothing in any run. No run dealt `one_way`, `deploy`, `broken_deploy`, `one_down`, `starve`, `power_cut`, `backlog`, and none had the layout `five`.
