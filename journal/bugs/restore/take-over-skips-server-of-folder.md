# A take-over did not ask about a server that only the cluster's folder had

**Found by** a model tester, by reading.

**How it showed.** A server was added after the backup. The take-over succeeded without the word that it was off.

**Cause.** The list of old servers came from the backup alone.

**Fix.** `init --like` notes the old folder's servers beside the new admin's credentials. The restore now demands those in `--switched-off` too, and so revokes them. It does not dial them, since their addresses are not noted.

**Test.** `take-over-misses-a-later-server --control`.

**Cost.** None.
