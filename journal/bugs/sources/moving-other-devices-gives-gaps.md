# Moving other devices gave gaps

**Found by** a model tester of the fixes, with the fault script of this name.

**How it showed.** Once a station had been away and back, each move of another device of its host gave its agent a gap.

**Cause.** [The mark that showed a return](spare-that-delivered-nothing-leaves-no-gap.md) was the host's.

**Fix.** The roster counts moves by the device's name, in 1,024 counters.

**Test.** The script, and `SpoolMovesTest`.

**Cost.** 8 KiB in the roster. A device that has ever moved gets a needless gap for one in 1,024 of the others' moves.
