# An expired certificate opened links by resuming a session

**Found by.** A model, as tester of access.

**How it showed.** 5 s after its end, a link with an old session ticket was given the map.

**Cause.** TLS checks no certificate on resumption.

**Fix.** `Reception` checks the expiry itself.

**Test.** `NetworkTest.neitherALinkNorASessionOutlivesItsCertificate`.

**Cost.** None.
