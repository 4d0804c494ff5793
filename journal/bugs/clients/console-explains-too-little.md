# The console said too little of approvals, stops and slips

**Found by.** A model, as tester of the console (C12, C13).

**How it showed.** A command that waited for approval was only "pending". Its dialog named no requester, the first of two approvals said "Approved", and the requester's own button was enabled. A region's stop raised no alert. A disabled Send gave no reason, bad JSON showed the browser's error, sentences ran together, and a mistyped host said "nothing is held". On a phone, Approve and Release were out of sight.

**Cause.** Separate oversights.

**Fix.** Each is mended where it arose. A hold on a whole region raises `switching-stopped`.

**Test.** `explainsAnApproval` and the three steps after it, in the tour.

**Cost.** `hopmail status` exits with 1 while a region is held. An agent's page lists approvals while it has an untried command, and only for a caller who may approve.
