# Long keys in Chinese filled the heap unseen

**Found by.** A model, as tester of mail.

**How it showed.** Servers died at 216 MiB by the count, of 489 allowed.

**Cause.** A key counted as its characters, and is stored as UTF-8 in a table with room to spare.

**Fix.** A key counts as its bytes and that room. A depot also never reports less than its arena's true size, so no other estimate can hide growth.

**Test.** `TransitTest.keysCountAsTheirBytes`.

**Cost.** Memory is short a little sooner.
