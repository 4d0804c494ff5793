# A timer's value changed after it was set

**Found by** a model, as tester of what an agent's author meets.

**How it showed.** A timer was set again with its own payload, which the handler then changed. It fired with 1, 2, 3 and 4, though each time it was
set with 1.

**Cause.** The handler had the very array of the timer's slot. `setTimer` made a copy, but the slot keeps its old array when the new one is equal.

**Fix.** The slot's array never leaves the host: see [abandoned-turn-changes-message](abandoned-turn-changes-message.md).

**Test.** `OwnBytesTest.aTimerFiresWithTheValueThatItWasSetWith`.

**Cost.** No more.
