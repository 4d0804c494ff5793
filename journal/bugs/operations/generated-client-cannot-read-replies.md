# A generated client could not read replies

**Found by** a model, using 0.4.0 as a user would.

**How it showed.** The Java client that OpenAPI Generator made failed on a reply and on state, took a jar as a string, and a message's number as 32 bits.

**Cause.** The document chose between two shapes of object with `oneOf`, which such a client matches twice, and gave no formats.

**Fix.** One object with optional fields, `int64` on every integer, and `binary` for the jar.

**Test.** The script of this name, which reads every kind of answer, and `OpenApiTest`.

**Cost.** The schema alone no longer says that `value` and `base64` exclude each other.
