# A host sent commands under a webhook's expired certificate

**Found by.** A model, as tester of 0.5.0.

**How it showed.** After one call in time, three commands on new connections were sent after the certificate's end.

**Cause.** A resumed TLS session checks no certificate.

**Fix.** `ClientTls` checks the webhook's own certificate's end after each handshake. If that has passed it sends nothing and drops the session.

**Test.** `WebhookBytesTest.nothingIsSentUnderAnExpiredCertificate`.

**Cost.** An expired certificate is now refused even if it is itself in the trust store.
