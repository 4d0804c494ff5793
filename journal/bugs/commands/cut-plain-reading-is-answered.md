# A plain HTTP reading that was cut short was answered

**Found by** reading, as [the same over HTTPS](cut-https-reading-is-answered.md) was fixed.

**How it showed.** A gateway that gives no length closed after `23` of `23041`, and the reading was 23.

**Cause.** Without TLS, a gateway's death looks like its ordinary close.

**Fix.** The rule for HTTPS holds for all answers: a reading counts only if something shows its end.

**Test.** `WebhookTlsTest.withoutTlsAClosedConnectionShowsNoEnd`.

**Cost.** A plain HTTP gateway that answers with numbers, text or bytes must send a length or chunks. Otherwise its reads expire, and say why.
