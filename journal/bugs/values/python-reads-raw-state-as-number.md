# Raw state was read as a number

**Found by** a model, testing 0.5.0.

**How it showed.** The raw registers 12599, 8241 and 2609 read as 17, 1 and 1 in Python. HTTP and `hopmail inspect` guessed alike.

**Cause.** State did not record which values are raw, so whatever parsed as JSON was shown as that.

**Fix.** A host stores such a value with a mark of 16 bytes behind it, also when a patch makes it one. Turns and reads take the mark off, and a read names those keys. Other raw values are stored as before.

**Test.** `RawStateTest`

**Cost.** Level 7. A raw value that begins like JSON is parsed when it is written. One that was stored before has no mark until its agent writes it again, since nothing tells it from JSON.

**Why that cannot be mended.** Take one jar whose agent stores either the number 17 or the bytes `17` under one key, as a message tells it. Under 0.5.0 both runs leave the same snapshot once that message is consumed. A read after the upgrade has only that snapshot and that jar, so it gives both runs one answer, and one of them is wrong.
