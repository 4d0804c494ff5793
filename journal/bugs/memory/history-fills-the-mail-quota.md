# History used up the disk quota of waiting mail, and held commands for good

**Found by** a model, from reading how feeds are stored.

**How it showed.** In the simulator, with 12 MB of emits, a quota of 8 MiB and no waiting mail, a timer's turn that sent 50 alarms and gave a command was held with `memory-held`.
History that a full disk had refused also stayed in the heap after the disk had room again.

**Cause.** All of the spill folder counted as waiting mail. Holding producers back drains mail, but no history.

**Fix.** What homes spill comes off the quota, as any other use of the disk does, so the least quota stays for mail. Refused pages are offered to the disk again four times a second.
`feeds --keep` is refused a size that the disks have no room for.

**Test.** `HistoryStopsNothingTest`.

**Cost.** None.
