# A reader's long cursor ended servers

**Found by** a model that tested 0.5.0.

**How it showed.** Three made-up cursors of 8 MiB at once ended a server.

**Cause.** Three bytes of a cursor decode into two objects, and a request was charged only for its text.

**Fix.** A cursor of over 524,288 characters is refused, and a request reserves room for decoding its own.

**Test.** `FeedCursorTest`, and the script.

**Cost.** A cluster of 200 homes could outgrow a cursor after about 150 restores.
