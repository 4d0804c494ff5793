# A message passed its sender's check and could not be read

**Found by** a model, as tester of what an agent's author meets.

**How it showed.** `record Reading(int amps, @JsonIgnore int scratch)` was sent, and its receiver paused on a missing property.

**Cause.** The write was read back with the state's reader, and the receiver used a stricter one, which did not see that the parameter's field was
ignored.

**Fix.** There is one reader, and it requires no parameter whose field is left out.

**Test.** `MissingFieldTest.whatPassesItsSendersCheckCanBeRead`. `GeneratedClassesTest` checks it over 400 seeded classes.

**Cost.** None known.
