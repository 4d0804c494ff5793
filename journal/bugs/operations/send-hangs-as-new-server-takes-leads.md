# A send hangs as a new server takes its leads

**Found by** the script `whole-fleet-at-its-limits`. It is open.

**How it showed.** About ten seconds after `servers replace`, a home and an agent's depot handed their leads to the new server within 200 ms. A send to that agent over HTTP, at an old server, then got 504 after 15 s. Its host stayed up, and nothing was lost or doubled.

**Cause.** Not found. The gateway's client may not yet have had the new server in its map.

**Test.** The script with `hosts=200 grants=10 holds=20 chars=190` showed such a wait in two runs of two. Its full size and its control did not.
