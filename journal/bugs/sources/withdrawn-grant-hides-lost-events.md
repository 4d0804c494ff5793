# A grant that was taken back hid lost events

**Found by** a model tester of the fixes, with the fault script of this name.

**How it showed.** A standby died with an acknowledged event, and its grant was taken back. The usual host went on with no gap.

**Cause.** Only today's grants said whether a device has a standby.

**Fix.** The agent remembers that it had one, and gets a gap once it has none.

**Test.** The script, and `SpoolTakeoverTest`.

**Cost.** One gap for each device whose last standby goes.
