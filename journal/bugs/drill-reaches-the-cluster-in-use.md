# A drill could replace or stop the cluster in use

**Found** by reading `init --like`, and shown by `faults/restore/drill-spares-the-cluster-in-use`.

**Cause.** The new folder got the old one's `seeds`, which in a drill still lead to the cluster in use, and its admin has the same authority.
`hopmail restore --dir NEW` went to whichever address answered first, so it could replace that cluster's data with the backup. And an admin's client that had
entered the drill's era raised the era of any server that it dialled.

**Fix.** The new folder has only the seeds that its own file lists. A restore dials only its folder's servers, or `--seeds`. Only a server's greeting or a
restore's announcement raises a server's era. New servers that have the names of the backup's are refused, since a name is revoked whole.
