# A message that was read as a map lacked its getters' values

**Found by** a model, as tester of what changed since 0.3.0.

**How it showed.** `as(Map.class)` gave `{amps=900}`, where 0.3.0 also gave `overloaded=true`.

**Cause.** The fix for [a getter that hid a field](getter-hides-stored-field.md) stopped writing getters' values, since a reader could not tell them
from fields.

**Fix.** They are written again, so that there is one writer and its JSON is 0.3.0's. A tab after the name says that the value is a getter's
(`GetterMarks`), and a reader passes over only those.

Writing them with no mark would pause every agent with waiting mail when a getter's logic changed. A key such as `@computed` would show in maps. A
list of marked names would let one object's getter excuse another's field.

**Test.** `HelperMethodTest.aGettersValueIsWrittenForEveryReader`. `ReleasedValuesTest` compares 1,000 seeded classes with the bytes that 0.3.0 wrote
for them. Six of its seven properties failed before these fixes. It was also run once with 8,000.

**Cost.** A byte for each such value. Removing a getter pauses agents whose state holds its value, as in 0.3.0. On a crowded machine, `ValueCost` gave
4.1 µs for a small class's two reads and writes, against 2.9 before, and 4.3 against 4.1 to 5.4 for a plain record.
