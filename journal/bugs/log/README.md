# Bugs: log

The replicated log, disks, elections and membership. [The index](../README.md) lists the other folders.

- [A `trust-disk` that was held up could trust a later boot's disk](late-word-trusts-later-boot.md)
- [A clock that kept leaping stalled a depot](leaping-clock-stalls-depot.md)
- [A copied frame was decoded in the newest format](frame-copy-forgets-its-format.md)
- [A deposed leader's late read ended its server](deposed-leaders-late-read-ends-server.md)
- [A depot waited for a founder that died as it formed](founder-dies-as-its-depot-forms.md)
- [A depot whose founder was lost held up every query](lost-founder-holds-up-queries.md)
- [A disk that had caught up counted as old again](mended-disk-counts-as-old.md)
- [A district was founded from the log of one that a restore took back](district-founded-from-lost-log.md)
- [A former leader of five took itself for one that had gone back](former-leader-disowns-its-tail.md)
- [A former leader refused callers after a fresh start](former-leader-refuses-after-a-fresh-start.md)
- [A founder that missed the first roll counted as a lost disk](founder-that-missed-the-first-roll.md)
- [A founder whose disk failed kept its depot from forming](founder-without-disk-holds-up-depot.md)
- [A group whose disks hung was not shown as stalled](hung-disks-are-no-stall.md)
- [A home of a new cluster never created an agent](new-home-never-asks-the-roster-again.md)
- [A large turn on a thin line deposed leader after leader](thin-line-deposes-leaders.md)
- [A leader stepped down for an heir that could not win](lead-is-given-to-member-that-cannot-win.md)
- [A leader that was put back with its memory forked its log](resumed-leader-forks-its-log.md)
- [A list of events left out districts and servers in silence](events-hide-their-gaps.md)
- [A log without one of its files passed for sound](missing-log-file-passes-for-sound.md)
- [A move that 0.4.0 left half done could elect without the only witness](half-done-move-elects-without-its-witness.md)
- [A near quorum used up the spare](near-quorum-uses-up-the-spare.md)
- [A new member that kept pace a few seconds behind never became a voter](newcomer-never-comes-close.md)
- [A process that was killed again before it had resumed stalled its group](kill-before-resuming-stalls-group.md)
- [A replacement dropped a sound server for one that was far behind](replacement-ends-before-it-is-safe.md)
- [A returning server took the votes of a sound majority](returning-server-unverifies-its-majority.md)
- [A second replacement did nothing](second-replace-does-nothing.md)
- [A server could not be replaced by a spare that had just got a member](heir-is-a-member-already.md)
- [A server did not start if a spill file vanished meanwhile](vanishing-spill-file-stops-start.md)
- [A server that went back by seconds lost acknowledged mail](server-goes-back-by-seconds.md)
- [A server was removed from a depot just as it founded it](removal-races-a-depots-founding.md)
- [A short pause of the old server let a lagging one take its place](pause-ends-replacement-early.md)
- [A stale leader and two emptied disks of four were a quorum](two-empty-disks-of-four.md)
- [A woken leader committed with two emptied disks](woken-leader-counts-empty-disks.md)
- [After a long election, distant hosts were declared down](long-election-downs-distant-hosts.md)
- [An election sent a moving host to a depot that it could not reach](election-strands-a-moving-host.md)
- [An overload kept a new member out for as long as it lasted](load-keeps-new-member-out.md)
- [An unreachable leader kept its lead while a member was down](unreachable-leader-stays-with-member-down.md)
- [Copies between which only mail had passed were restored as even](uneven-copies-lose-mail.md)
- [Damage at the end of a log passed for a torn write](damaged-end-passes-for-torn.md)
- [Elections never ended if each takeover silenced its leader](takeovers-bring-elections.md)
- [Elections never ended if each takeover took six seconds](six-second-takeovers-bring-elections.md)
- [Emptied servers passed for the old cluster](emptied-servers-start-anew.md)
- [Emptied servers served again after answering `halted`](emptied-servers-serve-again.md)
- [Emptied servers served until most of their first hosts were heard](added-hosts-miss-emptied-servers.md)
- [One distant voter kept a majority without a leader](far-voter-never-elects.md)
- [One flipped bit on one server made every server set its data aside](one-bit-in-identity-empties-every-server.md)
- [One slow disk kept a power cut from ending](slow-disk-never-ends-power-cut.md)
- [One slow voter kept a majority without a leader](slow-voter-never-elects.md)
- [Repaired damage counted again, and unrepaired damage could be forgotten](repaired-damage-counts-again.md)
- [Small changes to a large value put off snapshots](small-edits-make-long-replays.md)
- [Status called a member ok that had replayed none of its backlog](replaying-member-called-ok.md)
- [The last group never reached a new size](last-group-never-shrinks.md)
- [The simulator's last comparison spoiled a member's snapshot](comparison-spoils-a-snapshot.md)
- [`trust-disk` told its risks late, and over HTTP not at all](trust-disk-asks-nothing-over-http.md)
- [Two removed founders kept unseating their depot's new leader](removed-founders-unseat-new-depot.md)
