# A listing of holds on hosts delayed the emergency stop by 25 s

**Found by.** A model, as tester of 0.8.0.

**How it showed.** There were 1,900 holds on hosts, and 30,000 unknown outcomes behind a shared connector. One listing kept its server from saving a stop for 25 s.

**Cause.** An attempt with no host may have left any, so each hold covers it. The client copied all of them for each hold, on the thread that had to send the stop.

**Fix.** Holds share one list of the attempts that have no host, and holds with one scope share the rest (`client/CoveredAttempts`). Attempts are also indexed by region.
A depot had the same product, of holds on places and attempts. It now searches those holds once for each host.

**Test.** The script of this name, which failed for the tester. The listing now takes 0.4 s.

**Cost.** None.
