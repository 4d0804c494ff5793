# A lane opened though its opening had been denied

**Found by.** Reading the fix of [a false refusal](saved-record-is-called-not-saved.md).

**How it showed.** A caller was denied, and was then granted the right. The lane opened with no further call.

**Cause.** A leader that only guesses another group's leader keeps a copy of each opening for a second, and sends it again once it knows.

**Fix.** It keeps none for a caller who relies on a grant.

**Test.** `TrueRefusalsTest.aLaneWhoseOpeningWasDeniedStaysShut`, which failed before.

**Cost.** Such a caller's opening waits for its client's repeat if an election loses it.
