# A transient field with a setter was stored and shown

**Found by.** A model, as tester of the fixes to values.

**How it showed.** A `transient` password with a getter and a setter was in the agent's stored state, where a `read` key could see it.

**Cause.** To Jackson a getter and a setter make a property, whatever their field is.

**Fix.** The write is refused, and the message names the field and both remedies. Leaving the value out would follow the manual, but 0.3.0 stored it and read it back, so a program that counts on that would lose data in silence. The same goes for a builder that takes the value. Nothing is refused if the value is blank or empty, or has accessors of another type. Reading is unchanged, so 0.3.0's state opens whole.

**Test.** `HelperMethodTest.aTransientFieldWithASetterIsNeitherShownNorDropped`. `ReleasedValuesTest` expected the same JSON as 0.3.0's for a few such classes, and now expects the refusal.

**Cost.** Such an agent pauses at its first write after the upgrade, unless the changelog's step was taken.
