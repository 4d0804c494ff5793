# A burst of creations timed out on a healthy cluster

**Found by** a model, as tester of [the fix that caused it](waiting-creations-end-client.md).

**How it showed.** A client of 256 MiB made 2,000 creations of 30 KB. Up to 334 timed out, where all had taken a second.

**Cause.** A burst fills links faster than they drain, so most of it was treated as lost, and went at the pace of repeats.

**Fix.** Only repeats are held back.

**Test.** The script of this name, which failed without the fix.

**Cost.** Part of that fix is undone.
