# A boot inherited another source's mark

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** An agent had the source `admin/rtu/2`. The first 100 records of boot `2` of `admin/rtu` were refused as `number-reused` or `too-old`.

**Cause.** Before epochs a reader gave each boot a name of its own, so `Deduplicator` took any source named `NAME/BOOT` for that boot.

**Fix.** A source that begins at level 9 is marked as standing alone, and is never taken for another's boot. A source with boots stands alone unless an older source lies under its name.

A mark that 0.7.0 began cannot be told from one of 0.6.0 that it went on writing. Those keep the old rule, which refuses a record and says so, where the other choice could apply it twice.

**Test.** `SourceNamesTest`. `OldMarksTest` has the marks of level 7.

**Cost.** One flag in a mark, from level 9. A reader that begins with `NAME/BOOT` now, and changes to boots later, begins a new source.
