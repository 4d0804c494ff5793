# A second replacement did nothing

- **Found by:** a model tester of 0.5.0.
- **Showed as:** after the first heir died, `servers replace` with another was accepted, and waited without moving anything.
- **Cause:** `ServerChanges.remove` took any order for a leaving server as a repeat.
- **Fix:** another heir is refused, with the command that works.
- **Tests:** `SecondReplaceTest`, `faults/log/second-replace-does-nothing`.
- **Cost:** none.
