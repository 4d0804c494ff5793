# A small jar with a huge class ended a server

**Found by.** A model, as tester of 0.5.0.

**How it showed.** One class in a jar of 1 MiB unpacked to 1 GiB, in the server that examined it.

**Cause.** Classes were read whole, with no limit.

**Fix.** `Jars` first measures what each class really unpacks to, and refuses one above 8 MiB, or 256 MiB in all. A process loads one uploaded jar at a time.

**Test.** `JarsTest`.

**Cost.** A deploy unpacks its classes once more. Stored bundles are not checked, so they still load.
