# Some fault scripts took their setup for granted

**Found by** CI, and by a model that ran every script on crowded cores.

**How it showed.** A script could not run, now and then, though the system was right.

| Script | Cause | Fix |
|---|---|---|
| `blocked-agents-starve-neighbours` | It gave one sender 3 s to fill a mailbox. When that took longer, the next senders' mail got in and did not wait. That was seen for the first of them; the run in CI kept no figures | It waits until the mailbox is full |
| `moves-back-elect-on-old-disk` | After 45 s the roster may move hosts, which can empty the depot that the script needs. That is from reading | Balancing is off |
| `trust-disk-asks-nothing-over-http` | By reading, its order went over a connection from before the server's restart, and got no answer | Its rig drops connections that a server has closed |

No verdict, limit or workload changed.

A commit's hash used to choose CI's share of the scripts. So any commit after a failure ran other scripts, and the failure vanished unfixed. The commit's day chooses now.

**Cost.** Commits of one day share their scripts, so it takes twelve days to run them all.
