# A primitive that state lacked read as zero

**Found by** a model, as tester, from the known issues.

**How it showed.** A deploy added `boolean closed` to a stored record, and every breaker read as open.

**Cause.** State had a more lenient reader than messages, so that new code could add fields.

**Fix.** There is one reader. A missing primitive is an error unless the class declares a default.
The first try missed a default that was declared on a field with a getter, or on a setter, and a class that is written as an array.

**Test.** `MissingFieldTest.stateThatOlderCodeStoredTakesOnlyADefaultThatTheClassDeclares`. `GeneratedClassesTest` checks it over 400 seeded classes.

**Cost.** An agent whose state already lacks such a field pauses after the upgrade, until its class declares the default. The changelog gives the
step.
