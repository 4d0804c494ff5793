# A spread was called done with a depot still near

- **Found by:** a model tester.
- **Showed as:** with a depot's first member down, `servers quorum spread` exited with 0 and moved nothing. The region's loss then stalled the district.
- **Cause:** `Reshaper` kept the dead member and then gave up the move. The CLI waited only for groups that could move.
- **Fix:** a member that is down is swapped first. While a depot that the order covers is misplaced, the CLI fails and names the obstacle.
- **Tests:** `ReshaperTest`, `faults/operations/spread-is-done-with-depot-still-near`.
- **Cost:** none.
