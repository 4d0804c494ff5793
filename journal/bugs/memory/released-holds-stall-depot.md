# Releasing 1,000 holds stalled a district

**Found by** a model tester of 0.7.0.

**How it showed.** One agent had commands for 10,000 meters waiting. The depot had 14 elections in 77 s.

**Cause.** Each review tested each command against each hold that had been released since it was recorded.

**Fix.** `effect/HoldIndex` finds a command's hold in a few look-ups, and commands are judged again only after a change, a batch at a time.

**Test.** The script.

**Cost.** The index is built again after each change of the holds.
