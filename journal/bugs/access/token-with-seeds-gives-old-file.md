# A token carried an old cluster file

**Found by** a model, as tester of the operator's tools.

**How it showed.** With `--seeds` under a DNS name, `token` and `join` succeeded, and `start` then found no host to run.

**Cause.** A folder counted as this cluster's only if a seed's text was in its file. Otherwise the file was silently left as it was, and `token` packed it.

**Fix.** A folder is this cluster's if it has the same authority as the command's credentials. `token` packs the roster's map, and refuses another cluster's folder.

**Test.** `OperationsTest.machinesStartTheirSharesAndNewcomersJoinByToken`, which now names a seed differently.

**Cost.** A copy of a cluster that runs at other addresses has the same authority, so commands that are aimed at it rewrite the folder's file. Give it a folder of its own.
