# Bugs: restore

Backups, restores and rollbacks. [The index](../README.md) lists the other folders.

- [A backup from before finalising ended the servers](old-backup-meets-newer-rights.md)
- [A backup into another folder let a cluster that had gone back prune the good cut](backup-elsewhere-lets-gone-back-cluster-prune.md)
- [A backup never finished under overload](fast-log-outruns-backup.md)
- [A backup of an emptied cluster destroyed the good ones](backup-of-an-emptied-cluster.md)
- [A backup went on across a fork within one term](backup-goes-on-across-a-fork.md)
- [A command in an emptied cluster locked nothing](command-in-emptied-cluster-locks-nothing.md)
- [A command left no trace, so a restore did not lock its device](unreported-gap-hides-a-command.md)
- [A command that a disk had missed locked nothing](unrecorded-command-locks-nothing.md)
- [A command that waited in a copy acted a second time](restore-repeats-queued-command.md)
- [A command withheld before a backup passed for the repeat of a later one](old-withheld-command-balances-new-loss.md)
- [A connector that was made local escaped its lock](connector-made-local-escapes-restore-lock.md)
- [A connector that was made shared passed a device's lock](connector-made-shared-passes-device-lock.md)
- [A cut had a withheld repeat, but not the turn that made it](cut-keeps-repeat-that-its-agent-lacks.md)
- [A cut had an unlock without the repeat that it followed](unlock-between-the-seals.md)
- [A dead restore came back over the one that was run in its place](dead-restore-outranks-its-rerun.md)
- [A dead restore's era came back through an emptied server](dead-restore-returns-through-emptied-server.md)
- [A dead restore's era came back through an old disk](dead-restore-returns-through-old-disk.md)
- [A device left a held host after the register was lost](lost-register-frees-held-device.md)
- [A device that another host had worked acted again after a restore](device-lent-to-another-host-is-not-locked.md)
- [A district that was added after a restore repeated commands](new-district-repeats-commands.md)
- [A district that was added again after a restore never formed](district-added-again-never-forms.md)
- [A drill could replace or stop the cluster in use](drill-reaches-the-cluster-in-use.md)
- [A drill made a client refuse the cluster in use](drill-makes-client-refuse-live-cluster.md)
- [A drill took over the cluster in use](drill-takes-over-the-cluster-in-use.md)
- [A drill worked a real device](drill-host-works-real-device.md)
- [A drill's backup blocked the live cluster's folder](drill-backup-takes-over-the-folder.md)
- [A failover of an earlier founding passed for a split](rehearsed-failover-stops-new-cluster.md)
- [A fault script depended on which inode a new folder got](second-upgrade-in-place-waits.md)
- [A former cluster's founding mark stalled a new district](old-mark-stalls-new-district.md)
- [A group that had lost commits went on acknowledging](group-that-went-back-goes-on.md)
- [A home that alone went back forgot a retirement](restored-home-forgets-retirement.md)
- [A home that alone went back lost an agent that had moved](restored-home-loses-moved-agent.md)
- [A host could miss its one live seed for over a minute](host-misses-its-one-live-seed.md)
- [A host that had changed district was no witness of its former depot](moved-host-is-no-witness.md)
- [A host with a hung disk missed a restore](hung-host-disk-misses-restore.md)
- [A large hop waited while a site rejoined](large-hop-waits-while-site-rejoins.md)
- [A late host's lost commands on a shared connector were dropped](late-host-loses-its-shared-losses.md)
- [A later host with an empty folder locked nothing](later-host-with-empty-folder-locks-nothing.md)
- [A lock did not follow a rewired device](lock-does-not-follow-rewired-device.md)
- [A majority that missed a restore's announcement went on serving](majority-misses-the-announcement.md)
- [A moved device acted twice when the host that had worked it reported late](late-host-leaves-moved-device-unlocked.md)
- [A rebuilt roster kept a dropped type for ever](lost-roster-keeps-dropped-type.md)
- [A replaced host left no lock](replaced-host-leaves-no-lock.md)
- [A restore admitted a revoked host, or a removed server](restore-admits-revoked-host.md)
- [A restore announced a hold that older servers did not keep](hold-is-announced-but-not-kept.md)
- [A restore brought back a removed grant](restore-brings-back-removed-grant.md)
- [A restore by a revoked admin locked everyone out](revoked-restorer-locks-everyone-out.md)
- [A restore crashed when the roster's leader died during its survey](restore-crashes-when-roster-leader-dies.md)
- [A restore ended the two-site layout without a word](restore-ends-two-sites-unseen.md)
- [A restore forgot a revocation that all servers knew](restore-forgets-revocation-that-all-servers-know.md)
- [A restore forgot revocations that no server still knew](restore-forgets-later-revocation.md)
- [A restore forgot the removal of a server](restore-forgets-removal-of-server.md)
- [A restore gave a moved device back unlocked](restore-misses-forgotten-move.md)
- [A restore gave up after 10 s despite `--wait`](restore-gives-up-before-its-wait.md)
- [A restore left a growing group's old majority serving](restore-during-resize-leaves-old-majority.md)
- [A restore moved folders that were not its to move](restore-moves-mounts-and-backups.md)
- [A restore onto emptied servers forgot a replacement](restore-onto-emptied-forgets-replacement.md)
- [A restore onto empty servers finalised an upgrade](restore-finalises-an-upgrade.md)
- [A restore overlooked silent servers that were added after the backup](restore-overlooks-silent-later-servers.md)
- [A restore overlooked silent servers to which groups had moved](restore-overlooks-moved-groups.md)
- [A restore repeated the command of a creation's message](restore-repeats-first-message.md)
- [A restore took back where devices are](restore-keeps-old-devices.md)
- [A restored backup of 0.3.0 was not held](restore-of-030-backup-is-not-held.md)
- [A restored backup of 0.6.0 could not fail over](old-backup-keeps-approvals-and-sites.md)
- [A running backup reported cuts whose files were gone](running-backup-reports-cuts-whose-files-are-gone.md)
- [A salvage believed hops and retirements that a restore had undone](salvage-takes-undone-future.md)
- [A salvage called agents lost that had retired](salvage-calls-retired-agents-lost.md)
- [A salvage dropped a hold that only the dropped site had released](salvage-drops-kept-sites-hold.md)
- [A salvage dropped the one sound copy of a halted group](salvage-prefers-halted-log-to-sound-one.md)
- [A salvage kept the dropped site's map](salvage-keeps-dropped-sites-map.md)
- [A salvage lost mail that was acknowledged at its question](salvage-loses-mail-taken-at-its-question.md)
- [A salvage missed the side that `trust-disk` had left behind](salvage-misses-fork-without-election.md)
- [A salvage preferred an emptied cluster to the backup](salvage-prefers-emptied-cluster-to-backup.md)
- [A salvage took the longer side of a fork within one term](salvage-misses-fork-within-a-term.md)
- [A salvage with an earlier era's backup dropped a hopping agent](earlier-eras-backup-drops-a-parcel.md)
- [A second restore counted a lost command twice](second-restore-counts-a-loss-twice.md)
- [A second restore freed a device that the first had moved](second-restore-frees-moved-device.md)
- [A second restore overlooked silent servers that were added after the backup](second-restore-overlooks-silent-later-servers.md)
- [A second upgrade took the era of the first from a spare](second-upgrade-meets-server-of-first.md)
- [A server added since the copy made the restored ones delete their groups](restore-after-growth-deletes-groups.md)
- [A server that a take-over could not know of still got in](forgotten-server-enters-restored-cluster.md)
- [A server that missed a restore to the earlier level never joined](way-back-with-server-that-was-off.md)
- [A server that was rebuilt elsewhere still voted from its first machine](woken-server-outvotes-its-rebuild.md)
- [A shared connector was free once the old hosts were gone](shared-connector-unlocked-once-old-hosts-are-gone.md)
- [A snapshot hid a fork within one term](snapshot-hides-a-fork.md)
- [A take-over believed that running servers were off](take-over-believes-switched-off.md)
- [A take-over did not ask about a server that only the cluster's folder had](take-over-skips-server-of-folder.md)
- [A take-over did not revoke a server that was named as switched off](take-over-trusts-named-later-server.md)
- [A timer that waited in a copy operated its device again](restore-repeats-commands.md)
- [A used join token worked again after a restore](token-works-again-after-restore.md)
- [A witness that had missed 128 elections was not judged](late-witness-is-not-judged.md)
- [After a home had lost commits, no later backup could be restored](home-that-went-back-spoils-later-backups.md)
- [After a restore's quiet minute, the next command of a sequence was sent again](old-outcome-repeats-next-command.md)
- [After a restore, `join` wrote a cluster file that could not be read](join-after-restore-breaks-cluster-file.md)
- [After a restore, a frozen host sent a command that had been resolved as not acted](restore-forgets-frozen-holder.md)
- [After a restore, a spare's map made revocations and deploys do nothing](restore-with-running-spare.md)
- [After a restore, settling a command sent the next of its sequence again](resolve-after-restore-repeats-next-command.md)
- [After a restore, two clients held one lane](restore-gives-two-clients-one-lane.md)
- [After a salvage of emptied servers, a restore held nobody](salvage-of-emptied-servers-ends-the-hold.md)
- [After going back to 0.3.0, the next upgrade was held](second-upgrade-is-held.md)
- [An emptied cluster hid a host's lost disk](emptied-cluster-hides-a-hosts-lost-disk.md)
- [An old cluster served beside the restored one](old-cluster-serves-beside-restored-one.md)
- [An old cluster's failovers stopped the commands of a new one](split-outlasts-a-new-founding.md)
- [An older command restored without the newer guards](old-restore-command-drops-approvals.md)
- [An older copy of a host's folder locked nothing](older-host-folder-locks-nothing.md)
- [An order to a drill turned the real cluster's folder to the drill](drill-rewrites-the-folder-in-use.md)
- [Both sites could fail over](both-sites-fail-over.md)
- [Clients trusted a server that a restore had forgotten](forgotten-server-is-trusted-after-restore.md)
- [Containers deleted each other's notes in shared memory](containers-delete-each-others-notes.md)
- [Copies of different moments restored as healthy, and lost agents](restore-of-copies-made-in-turn.md)
- [Copies of running servers restored as healthy](restore-of-hot-copies.md)
- [Emptied servers raised no alert after an earlier restore](emptied-after-restore-raises-no-alert.md)
- [Emptied servers served until a host was heard](emptied-servers-serve-before-any-host.md)
- [Hosts ran rolled-back code, and ignored the next deploy](restore-keeps-later-code.md)
- [Hosts refused every server of a backup, even after joining again](restore-strands-hosts-of-new-servers.md)
- [Hosts that a restore held raised no alert of their own](held-hosts-raise-no-alert.md)
- [Hosts that ran through a restore never served again](restore-strands-running-hosts.md)
- [Near quorums and salvages did not say what they risk](risks-taken-without-a-word.md)
- [Near quorums refused the restore that a lost region calls for](near-quorum-blocks-restore-of-lost-region.md)
- [New mail passed for a repeat after a salvage](salvaged-sender-passes-for-repeat.md)
- [One follower's hung disk held a single backup for ever](hung-snapshot-holds-a-backup.md)
- [One host's key could stop a restored fleet](late-host-stops-the-fleet.md)
- [One old disk founded a second log when a group moved back](moves-back-elect-on-old-disk.md)
- [One old disk from before a restore lost mail that was acknowledged after it](old-disk-from-before-restore.md)
- [One wrong clock pruned all kept cuts](one-wrong-clock-prunes-all-kept-cuts.md)
- [Operators refused a restored server that had been replaced](restored-server-stays-revoked.md)
- [Reinstalled servers passed for a new cluster](old-hosts-show-that-a-cluster-is-not-new.md)
- [Replacing one lost server waited for the other](replace-waits-for-second-lost-server.md)
- [Restart evidence vouched for an old folder after `trust-disk`](old-folder-after-trust-disk.md)
- [Restored servers refused one that had been replaced since the backup](restored-servers-refuse-replaced-one.md)
- [Running servers seemed down just after a failover](survivors-seem-down-after-failover.md)
- [Senders to an agent that a backup had in a parcel were not fenced](restore-leaves-hopper-unfenced.md)
- [Servers gave up an era that they had confirmed](announced-era-is-given-up.md)
- [Servers of 0.5.0 refused a backup of level 6 as "data of level 7"](old-servers-blame-the-data-for-a-hold.md)
- [Servers that had gone back unawares said nothing](rollback-in-silence.md)
- [Servers with full disks never switched to a restored era](full-disks-miss-the-switch.md)
- [The end of a server's removal stopped a restore](ending-removal-stops-restore.md)
- [The manual said that a depot which went back goes on serving](went-back-depot-loses-its-hosts.md)
- [The salvage of a lost roster was refused over an approval](salvage-of-lost-roster-is-refused.md)
- [Three answers led a caller to act twice](advice-leads-to-a-second-try.md)
- [Two lost founders held up listings and backups](two-lost-founders-hold-up-backups.md)
- [Unproved locks were ended before a host that was added again had reported](readded-host-leaves-shared-connector-unlocked.md)
- [`init --like` crashed on a removed host's devices](init-like-crashes-after-host-removed.md)
- [`trust-disk` could not free groups that were moving](trust-disk-skips-leaving-server.md)
- [`trust-disk` counted a log that was known to be damaged](trust-disk-hides-known-damage.md)
- [Hosts that started while a site was lost could not pledge themselves](restarted-hosts-cannot-pledge.md)
- [`deploy --canary` said that a canary went on after a restore](withdrawn-canary-is-said-to-go-on.md)
- [A region's hold reached every region once a host had handed it in](handed-in-hold-is-widened.md)
- [A salvage kept too much for its level, or too little](salvage-misjudges-its-level.md)
- [A restore after a salvage let a device leave a held host](second-restore-frees-forgotten-device.md)
