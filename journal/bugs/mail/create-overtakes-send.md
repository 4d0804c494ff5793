# A creation overtook its creator's earlier mail

**Found by** a model, as tester of an author's interface.

**How it showed.** An agent sent 1 to a name and then created it with 2. They were applied as 2, 1.

**Cause.** A creation carried the mail that waited before it, and put its own message first.

**Fix.** Both orders cannot hold, so the home refuses a creation that has its creator's mail ahead of it. The message comes back with that reason, and the earlier mail goes on waiting. The refusal needs no commit, since no copy of that creation can come without the mail ahead of it. Delivering in send order was considered, and would have weakened the promise that the creation's message is first.

**Test.** `faults/mail/create-overtakes-send`. The simulator's `SenderOrder` no longer exempts a creation's message.

**Cost.** An agent cannot create a name that its own mail waits for, so another must. A new verdict in format 4. [0.5.0 delivers in send order instead](failed-create-cannot-be-retried.md).
