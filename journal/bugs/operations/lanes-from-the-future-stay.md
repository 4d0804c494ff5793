# Lanes with numbers from a fast clock were not swept

**Found by** a model, in a test.

**How it showed.** A lane stayed after its sender's leader had been a day ahead.

**Cause.** A lane's last number was taken for the time of its last use.

**Fix.** A number over an hour ahead counts as idle too. The sender's mark still decides whether the lane may go.

**Test.** `WrongClockTest.lanesAreSweptAfterALeadersClockWasFarAhead`.

**Cost.** The receiver's floor rises to that number. Until that time, the first message of each new lane to it must be vouched for, which takes a round trip and a commit. Not measured.
