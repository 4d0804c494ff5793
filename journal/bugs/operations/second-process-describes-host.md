# A refused second process replaced its host's labels and devices

**Found by** a model, as tester, from reading the code. It has no script.

**How it showed.** In the simulator, the roster accepted the labels of a process that its depot refused.

**Cause.** A process reported them as it started.

**Fix.** It reports them once its first session begins. At first it did so only once, so if a second process took over and the first later took the name back, the second's labels remained. Now it reports them again 15 s into each later session, by when the other's last report has timed out. The roster logs nothing if they are the same.

**Test.** `DuplicateHostTest.theSecondReportsItsLabelsOnlyOnceItTakesOver` and `theFirstHasItsDevicesBackOnceTheSecondHasGone`.

**Cost.** New labels appear only once the host has reached its depot. A change of leader costs the roster one call from each host of that district. Not measured.
