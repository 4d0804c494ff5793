# A stalled cluster reported no hosts and no agents

**Found by** a model, using 0.4.0 as a user would.

**How it showed.** `hopmail status` said "0 of 6 hosts up, 0 agents" of a cluster with 6 and 10,007.

**Cause.** A depot without a leader gives no account, and was summed as zero.

**Fix.** The command and the console say "unknown", the API gives `null`, and `hopmail_hosts` has the state `unknown`.

**Test.** The script of this name, and the tour.

**Cost.** A program that reads those counts must expect `null`.
