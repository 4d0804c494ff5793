# A constructor scaled an array again

**Found by** a model, as tester of what an agent's author meets.

**How it showed.** `[11000]` was written and `[11000000]` read.

**Cause.** For a record with its own constructor, a shortcut ran that constructor on the very same objects, in place of reading the JSON back. A
change in place compared equal to itself.

**Fix.** The shortcut is gone. Only a record whose constructor and accessors are the compiler's own, by its class file, skips the read-back.

**Test.** `RoundTripTest.refused`. `GeneratedClassesTest` checks it over 400 seeded classes.

**Cost.** Each write of a record with its own constructor is read back, as a class's is. Not measured.
