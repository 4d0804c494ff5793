# A deploy missed a wait that began after its check

**Found by.** It was a known bug of 0.7.0.

**How it showed.** The old code began a wait before its host had switched, and its agent was paused when the answer came (K41).

**Cause.** The check looked only at the waits of that moment.

**Fix.** A step cannot be dropped while the active jar names it in a call of `then` and agents of its type exist.

**Test.** `faults/values/deploy-keeps-awaited-steps`.

**Cost.** Removing a step takes two deploys, and a rollback past a new step needs `--drop-steps`. [A later fix](deploy-misses-host-with-older-code.md) covers a host that is two versions behind.
