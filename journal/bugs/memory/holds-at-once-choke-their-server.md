# Holds that were placed at once choked their server

**Found by** the script `whole-fleet-at-its-limits`.

**How it showed.** With 20,000 hosts down, a hundred holds were placed at once over HTTP, and calls timed out after 15 s.

**Cause.** For each hold, each depot named all its hosts that were down, twenty times a second, and the client sorted all those names as often.

**Fix.** A hold on one host waits only for that host. The more hosts the answers name, the less often depots are asked, but never later than when a host's wait ends. The client sorts the names only for its answer.

**Test.** The script.

**Cost.** If a host that was waited for takes the hold, that may be seen 50 ms late for each thousand hosts that are down.
