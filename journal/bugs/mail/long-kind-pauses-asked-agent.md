# A long kind paused the agent that was asked

**Found by.** A model tester of 0.7.0.

**How it showed.** A reply whose kind had 200 characters threw, but only for a question.

**Cause.** The mark of an answer was measured with the kind.

**Fix.** Only the sender's own kind is measured.

**Test.** `faults/mail/long-kind-pauses-asked-agent`.

**Cost.** A depot of 0.7.0 still refuses such a turn during an upgrade.
