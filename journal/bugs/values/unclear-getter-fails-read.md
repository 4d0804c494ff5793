# Reading a message threw the refusal to write an unclear getter

**Found by** a model, as tester of the fixes to transient getters, which caused it.

**How it showed.** `message.as` failed for a class with a `@JsonFormat` helper and a cache that a lambda filled.

**Cause.** The read writes the value once more, to compare the helper.

**Fix.** That write leaves unclear getters out.

**Test.** `HelperMethodTest.aGetterThatCannotBeSentFailsNoRead`.

**Cost.** None.
