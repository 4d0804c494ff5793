# One client's message made a hop read the whole backlog

**Found by** a model tester of 0.7.0.

**How it showed.** Each server read 926 MiB in one commit, and groups lost their leaders.

**Cause.** A departure searched the mailbox for records of a source that was forgotten at level 7, which pass for a lane's letters.

**Fix.** A lane keeps the first entry that it saved at level 9, and omits only slots from there on. A departure no longer walks the waiting slots either, and a fetched piece no longer copies those behind it (`mail/GappedSlots`).

**Test.** `TailRulesTest`, and the script.

**Cost.** One number in each lane. Slots from before level 9 travel with their agent. Entries of format 8 still search.
