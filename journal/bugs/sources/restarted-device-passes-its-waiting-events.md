# A restarted device's event passed its earlier one

**Found by** a model that tested the fixes.

**How it showed.** A relay reported tripped, restarted and reported closed. Its agent was short of room, and heard them the other way round.

**Cause.** Other senders had just been allowed to pass a message that waits for room, and a restarted device has a new source's name.

**Fix.** No source's record passes another's.

**Test.** `PassesTest.aSourceUnderANewNameDoesNotPassItsOldOne`, and the script.

**Cost.** A source's record cannot free the room for which another's waits.
