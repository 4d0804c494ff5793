# Links, lanes and a removed server outlived their credentials

**Found by.** A model, as tester of the operator's tools; the manual had listed all three as caveats.

**How it showed.** A host committed turns 20 s after its certificate ended. A removed server still answered HTTP. A revoked sender's lane stayed open.

**Cause.** Only a handshake looked at the expiry, and nothing acted on the other two.

**Fix.** Each link looks at its peer's certificate every second. A depot's leader closes revoked senders' lanes (`RevokedLanes`). A server that has heard of its own removal hangs up on HTTP. One that has not heard, or a thief with its key, still passes an HTTP client's checks: only lists of revoked certificates at each client could end that, so `docs/operating/security.md` keeps its advice to take the address away.

**Test.** `NetworkTest.neitherALinkNorASessionOutlivesItsCertificate`, `RevocationTest.aRevokedSendersLanesCloseAndItsSavedMailIsHandled`. Only the script covers the removed server.

**Cost.** A cluster whose certificates are left to expire now stops at that moment, and not at its next restart. After a renewal, links that were opened before it are dialled again once, at the old expiry. With anything revoked, each new leader looks at each agent once.
