# 235 people ended a server

**Found by** a model tester of 0.7.0.

**How it showed.** Each made one small read, in a cluster of 5,000 hosts. The server had 512 MiB.

**Cause.** The gateway has a client for each identity, and each client fetched and kept its own map.

**Fix.** Those clients share one (`client/KnownMap`).

**Test.** The script.

**Cost.** A lock, which is taken only when a map arrives.
