# Rejected mail made `hopmail status` fail

**Found by.** It was a known bug of 0.7.0 (K56).

**How it showed.** One rejected message made the command exit with 1 for five minutes.

**Cause.** Every alert counted against health, though a rejection is the agent's own choice.

**Fix.** The alert is still listed, and leaves the cluster healthy.

**Test.** `faults/operations/rejected-mail-fails-status`.

**Cost.** A script that relied on the exit status must read the alerts.
