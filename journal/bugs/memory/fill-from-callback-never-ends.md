# A loop that sent until it was refused never ended in an inline callback

**Found by** a model, as tester of [the fix that caused it](send-from-refusal-overflows.md).

**How it showed.** On the client's thread, inside a callback of a future that was complete already, such a loop saw no refusal in 100,000 calls.

**Cause.** Any inline callback was taken for recursion, so each refusal was handed to the thread that ran the loop.

**Fix.** Only more than 16 nested ones are.

**Test.** `CallbacksTest`.

**Cost.** None.
