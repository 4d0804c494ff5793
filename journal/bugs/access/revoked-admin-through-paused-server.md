# A revoked admin gave orders through a server that had been paused

**Found by.** A model, as tester of access.

**How it showed.** Four agents were retired in its name, 3 s after both running servers refused it.

**Cause.** A group took a gateway's word for its caller, and checked only the role.

**Fix.** `Member` refuses a caller that its map revokes. The roster checks against its committed map as it decides, so of two admins who revoke each other at once, one remains. A depot whose leader has yet to hear of the revocation still obeys, as `docs/operating/security.md` says.

**Test.** `RevocationTest`.

**Cost.** A look-up in a set for each call, if anything is revoked. Not measured.
