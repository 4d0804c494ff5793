# A revocation that barred nobody succeeded

**Found by.** A model, as tester of 0.5.0.

**How it showed.** `POST /v1/revocations` answered 204 for the wrong kind, a misspelt host or an empty name. Whoever was meant went on.

**Cause.** Only the CLI compared the name with the map.

**Fix.** The route refuses an empty name, and answers 409 if the map has no such host or server, or has the name as another kind. `?confirm=true` overrides that, since a certificate can exist for a member that was never added. A misspelt client still passes: the cluster does not know clients' names.

**Test.** `ApiTest.aRevocationThatWouldMissWhoeverWasMeantIsRefused`.

**Cost.** One read of the map.
