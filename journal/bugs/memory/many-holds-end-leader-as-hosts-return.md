# Hosts that returned to 2,000 holds ended their leader

**Found by** a model tester of 0.7.0.

**How it showed.** 250 hosts had each missed one hold. A server of 512 MiB ran out of heap.

**Cause.** Each was queued the whole list at once, which was 0.9 MB.

**Fix.** The depot works out from the host's digest what it lacks. That follows the session's start in pieces of 32, as the link takes them. The host gets no lease until its digest agrees.

**Test.** `ManyHoldsTest`, a mutant, and the script.

**Cost.** One flag in `Keep`, so it works only at level 9. Such a host's first command waits for one more round trip.
