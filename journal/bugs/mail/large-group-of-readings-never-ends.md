# A large group of readings never ended

**Found by.** A model tester of 0.7.0.

**How it showed.** Of 18 readings of 4.1 MB, two failed after each `resend`, and the step never ran.

**Cause.** They did not fit the agent's state, and a reading's wait has no timer.

**Fix.** A reading that does not fit is stored as a refusal that says so.

**Test.** `faults/mail/large-group-of-readings-never-ends`.

**Cost.** Readings leave the last MiB of the state to those refusals.
