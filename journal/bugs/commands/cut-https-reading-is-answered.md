# A reading that was cut short was answered

**Found by.** A model tester of 0.5.0.

**How it showed.** An HTTPS gateway that gives no length was killed after `23` of `23041`. The agent heard `ANSWERED 23`.

**Cause.** Netty ends a body without a length at any close, and `HttpPost` did not ask whether TLS's `close_notify` had come.

**Fix.** Without it such a read is retried, unless the body is JSON other than a bare number, which shows its own end. That keeps small servers working that never send `close_notify`. [Plain HTTP](cut-plain-reading-is-answered.md) has the same rule.

**Test.** `WebhookTlsTest`.

**Cost.** An HTTPS gateway that answers with numbers, text or bytes must send a length, chunks or `close_notify`.
