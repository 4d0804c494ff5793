# A near quorum used up the spare

- **Found by:** a model tester of 0.5.0.
- **Showed as:** `servers quorum near` gave the spare a member, so a dead server was later not replaced.
- **Cause:** `Reshaper.swapOne` preferred the emptiest server.
- **Fix:** among servers that are as safe, spares come last. The CLI names one that was needed.
- **Tests:** `ReshaperTest`, `faults/log/near-quorum-uses-up-the-spare`.
- **Cost:** none.
