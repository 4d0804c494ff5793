# A district can be founded from the log of one that a restore took back

Open. A model found it in the simulator, while fixing [its wider case](bugs/district-added-again-never-forms.md). It has not been tried on real processes.

It takes all of these: a district was added after a backup; the backup was restored; a district is added again; and one of its founders, which the roster heard within the last 3 s, starts on a disk with the first district's log before the second has formed. That log is elected, and the lost agents return. A founder that has first had a confirmed map without the group deletes the log, and one that comes after the founding is repaired.

The two empty founders cannot tell this from an old group in which two disks were emptied, because the map does not say when a group was made, and the saved map cannot gain a component. Designs that were weighed, and not built:

- **Empty members refuse a log from before the map's restore.** Groups that did not go back under `--accept-loss` rightly have such logs, and would stall.
- **The roster waits for a fresh heartbeat from each founder.** That only shortens the 3 s.
- **Group numbers from the restore's stamp.** That ends the kind, but seconds since 1970 outgrow an `int` in 2038, and operators would read `depot 1799330000`.
