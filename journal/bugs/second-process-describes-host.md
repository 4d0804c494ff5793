# A refused second process replaced its host's labels and devices

**Found by** a model, as tester, from reading the code. It has no script.

**How it showed.** In the simulator, the roster accepted the labels of a process that its depot refused.

**Cause.** A process reported them as it started.

**Fix.** It reports them once its first session begins. It still does so only once: if a second process takes over and the first later takes the name back without a restart, the second's labels remain.

**Test.** `DuplicateHostTest.theSecondReportsItsLabelsOnlyOnceItTakesOver`.

**Cost.** New labels appear only once the host has reached its depot. Not measured.
