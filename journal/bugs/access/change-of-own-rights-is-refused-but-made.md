# A change of one's own rights was refused, but made

**Found by.** A model tester of 0.7.0.

**How it showed.** Removing one's last grant, or `auth off` by a person who had signed on, was answered as denied.

**Cause.** After the order had committed, its giver asked each group to confirm it, with the rights that it had just ended.

**Fix.** No failure after the order passes for a refusal. The answer is that the change is recorded, and that another administrator can confirm it.

**Test.** `faults/access/change-of-own-rights-is-refused-but-made`, and `TrueRefusalsTest`.

**Cost.** The command still fails, as pending.
