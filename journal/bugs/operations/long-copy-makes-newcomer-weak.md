# A long copy made its newcomer weak

**Found by.** A model, as tester of 0.7.0.

**How it showed.** A spare had 83 of 99 MB after two minutes. The roster called it weak, threw the copy away, and did the same to the next server.

**Cause.** A newcomer had two minutes in all, whatever its progress.

**Fix.** Its two minutes count from when it last came closer: by a shorter distance to the others than before, or by a piece of a snapshot that is further than any before.

**Test.** `faults/operations/long-copy-makes-newcomer-weak`, and `LagTest`.

**Cost.** A newcomer that gains very slowly is waited for.
