# A take-over believed that running servers were off

**Found by** reading.

**Symptom.** A restore onto new servers went ahead with `--switched-off`, though the old servers were in reach and served on.

**Cause.** It asked only the new servers.

**Fix.** It dials each server that the backup names, and is refused if one answers. The new map revokes the old servers, so its client hangs up on them, and a probe by calls alone saw nothing. A proof of identity therefore counts as an answer.

**Test.** `drill-spares-the-cluster-in-use`, and the control of `restore-onto-new-machines`, which failed without the second half.

**Cost.** A take-over waits out one timeout. Servers that are frozen or cut off still look like dead ones.
