# A message forged a line in a host's log

**Found by.** A model, as tester of 0.5.0.

**How it showed.** A line break and an escape in an enum's value reached the log as they were.

**Cause.** `LogSetup` cleaned a line's message, but not its exceptions' messages.

**Fix.** It cleans those of every cause and suppressed exception, and cuts each to 2,000 characters.

**Test.** `LogSetupTest`.

**Cost.** An exception's message takes one line.
