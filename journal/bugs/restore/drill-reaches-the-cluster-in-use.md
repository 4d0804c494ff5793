# A drill could replace or stop the cluster in use

**Found** by reading `init --like`, and shown by `faults/restore/drill-spares-the-cluster-in-use`.

**Cause.** The new folder got the old one's `seeds`, which in a drill still lead to the cluster in use, and its admin has the same authority.
`hopmail restore --dir NEW` went to whichever address answered first, so it could replace that cluster's data with the backup. And an admin's client that had
entered the drill's era raised the era of any server that it dialled.

**Fix.** The new folder has only the seeds that its own file lists. A restore dials only its folder's servers, or `--seeds`. Only a server's greeting or a
restore's announcement raises a server's era. New servers that have the names of the backup's are refused, since a name is revoked whole.

**A second fault.** A drill's machines file is most easily made by copying the real one, with its `seeds`. Every command but `restore` followed them,
so `hopmail pause --dir DRILL` paused an agent of the cluster in use.

**Its fix.** `init --like` refuses a file with seeds unless `--take-over` says that the new servers replace the old. The new admin's credentials also
begin with the old servers revoked, as the hosts' already did. That list alone would not do, since it lacks servers that the kept folder never heard of.
Comparing the seeds with the old folder's would not do either, since another DNS name can lead to the same servers.
