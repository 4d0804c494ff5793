# A host that was up was called unknown

**Found by** a model, as tester of leads from reading the code.

**How it showed.** A move got "no host is named host-10", and a hop heard the same.

**Cause.** A depot took its old map's silence for proof.

**Fix.** The check of [new-type-refused-after-deploy](new-type-refused-after-deploy.md), also for a host that the map shows as draining. If it cannot be made, the failure says that the roster is out of reach.

**Test.** `OldMapTest.aMoveIsNotToldThatANewHostDoesNotExist` and `aHopToAHostWhoseDrainWasUndoneWaitsForTheMap`.

**Cost.** Such a hop fails a call to the roster later, or after 2 s without it. Not measured.
