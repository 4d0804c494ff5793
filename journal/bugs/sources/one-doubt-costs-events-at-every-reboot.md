# One doubt cost events at every reboot

**Found by** a model tester of the fixes, with the fault script of this name.

**How it showed.** After one event was withheld, each later reboot lost its first events without a time to gaps.

**Cause.** A withheld event counted as [one that a disk had refused](refused-event-comes-late-from-a-new-disk.md), and so did each that this withheld in turn.

**Fix.** That rule is undone. A withheld event with a time takes its place in the tail instead. A true refusal is forgotten once its device has stayed connected for five minutes.

**Test.** The script, and `SpoolTakeoverTest`.

**Cost.** None.
