# State lost a getter's value that its holder's reader took

**Found by** a model, reading the code.

**How it showed.** A meter had an ignored field and `getVolts()`, and the field that held it named a deserializer that read `volts`. State held `{}`, and 230 came back as 0 with no error.
So it did when the holder's setter or creator took a tree.

**Cause.** State leaves out a getter's value unless its own class declares a reader, and the check that reads a value back skips ignored fields.

**Fix.** State keeps every getter's value in JSON that a user's reader will be given, at any depth (`OwnReaders`).

**Test.** `OwnReadersTest.aValueThatItsHoldersReaderTakesIsStored`.
