# An Open was read as a Close inside a generic type

**Found by** a model, as tester of the fixes to values.

**How it showed.** An `Open` was read as `Optional<Close>`, and a `List<Open>` as `List<Close>`.

**Cause.** Any kind suited a class of the JDK, and a list's kind did not name its elements.

**Fix.** A kind now has its type arguments if they name a user's class, and `Kinds.suits` compares them one by one. `is(List.class)` is still true.

**Test.** `KindTest.norIsOneInsideAGenericType`.

**Cost.** Code that compares such a kind as text must change. A list from 0.3.0, or from outside with the kind `List`, names no elements and is read
as any.
