# Classes that 0.3.0 stored were refused

**Found by** a model, as tester of what changed since 0.3.0. `ReleasedValuesTest` found the builders and creators.

**How it showed.** Writes failed, and old state did not open, for an inner class, a merged primitive, a getter that used a back-reference, and
builders and creators whose field was left out, renamed or one-way.

**Cause.** Jackson makes an inner class only for a reader of its own, and does not set a merged value that equals the initial one. Getters were called
before their object had its owner. Primitives were required though their class never wrote them.

**Fix.** `WholeObjects` makes the inner instance, a primitive is never merged, and `SpareValues` calls getters when the whole value is read. What a
class does not write is not required.

**Test.** `ReleasedValuesTest.whatTheReleaseStoredOpensWhole` and `whatTheReleaseKeptIsWrittenAsTheSameJson`.

**Cost.** State still pauses its agent if it lacks a primitive that 0.2.0 never stored. 0.3.0 invented a zero for it. Speed not measured.
