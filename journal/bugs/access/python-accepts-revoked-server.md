# The Python client accepted a revoked server

**Found by.** A model, by reading.

**How it showed.** Whoever had a removed server's key and address got the client's mail, and could acknowledge it.

**Cause.** Only the map names revoked servers, and an HTTP client has none.

**Fix.** `GET /v1/revoked-servers` names them. The client asks up to five of its servers at its first request and once a minute in use, and checks the name in the certificate before each request. It goes by each server's latest word, so a stolen key can make it refuse sound servers, but cannot clear its own name.

A client that reaches only the revoked server cannot learn of the revocation. Nor can a server make other HTTP clients ask.

**Test.** Two tests in `clients/python/tests`, and `ApiTest.aRevocationThatWouldMissWhoeverWasMeantIsRefused` for the route.

**Cost.** Up to five handshakes a minute. A client's first request waits up to a second if a listed server is silent.
