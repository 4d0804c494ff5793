# A stolen issuer makes any identity (K34, open)

**Found by.** Reading the design of [renewals](../../host-renewals.md).

**How it shows.** A copy of a server's `issuer` folder makes an admin, whom the cluster obeys.

**Cause.** The issuer is the cluster's authority. Renewal is off unless an operator copies it there.

**What a fix needs.** An intermediate that may sign only hosts, and that can be revoked. Every server, host and client would have to check it, and 0.7.0 takes any chain to the authority. It has not been built.

**Test.** `faults/access/stolen-issuer-makes-an-admin`, which is expected to fail.
