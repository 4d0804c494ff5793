# A webhook that demanded a client certificate gave `UNKNOWN`

**Found by** a model tester, as a lead.

**How it showed.** A command that the endpoint never read was uncertain, and so held its device for an operator.

**Cause.** In TLS 1.3 a client's handshake ends before the server has judged its certificate. So the request was written before the refusal came.

**Fix.** A fatal alert about the certificate, before any answer, means that nothing was sent.

**Test.** `WebhookTlsTest.anEndpointThatDemandsAnotherCertificateWasSentNothing`.

**Cost.** None. If a reset overtakes the alert, the attempt is still uncertain.
