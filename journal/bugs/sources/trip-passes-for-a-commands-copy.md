# A trip was dropped as the copy of an earlier change

**Found by** a model, testing this round's first design of [repeats](../../repeats.md).

**How it showed.** A breaker was opened and closed by command, and then tripped. The agent heard of no trip and no gap.

**Cause.** `iec104/Echoes` took a timed report for the copy of any change without a time that had its value, even one that was undone. An invalid time counted as none.

**Fix.** Only a report that says what the point's last change said is left out. One that may be a delayed copy is a gap, and any other is new.

**Test.** `faults/sources/trip-passes-for-a-commands-copy`

**Cost.** A station that sends each change twice gives gaps when a contact bounces.
