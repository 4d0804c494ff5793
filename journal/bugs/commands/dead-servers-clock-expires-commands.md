# A switched-off server's clock expired commands

**Found by.** A model, as tester of the clients and connectors.

**How it showed.** A fast server was switched off. Half a minute later a host's clock stepped ahead, and each command there expired at once.

**Cause.** A member's last answer backed a host's clock for ten minutes.

**Fix.** An answer that is 22 s older than a majority's no longer does.

**Test.** `WrongClockTest.aServerThatIsSwitchedOffNoLongerBacksAFastHost`.

**Cost.** If most servers are behind and the only right one is off, a deadline is judged by the host's corrected clock and the command's age.
