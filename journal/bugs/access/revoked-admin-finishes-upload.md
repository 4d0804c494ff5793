# A revoked admin finished its uploads

**Found by.** A model, as tester of access.

**How it showed.** Requests whose bodies were still arriving sent mail, deployed code and revoked the other admin, 40 s after every server refused their caller.

**Cause.** Revocation was checked only at the door, before the body was read.

**Fix.** The gateway checks revocation and expiry as the body comes in and at its end. [Each group checks too](revoked-admin-through-paused-server.md).

**Test.** `ApiTest.anUploadEndsWhenItsCallerIsRevoked`.

**Cost.** A check for each 8 KiB of a body. Not measured.
