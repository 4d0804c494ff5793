# A failed handshake ended unknown

**Found by.** A model, as tester of open leads.

**How it showed.** Behind a balancer whose gateway was off, 20 of 20 commands were unknown, and each needed an operator.

**Cause.** Whether a request was sent was inferred from whether the JDK's client had taken its body, which it does before the handshake ends.

**Fix.** `HttpPost` writes only after the handshake, and knows whether it has. An endpoint that rejects the client after a TLS 1.3 handshake still gives an unknown outcome, since the request has left by then.

**Test.** `WebhookBytesTest.nothingIsSentIfTheHandshakeIsCutShort`.

**Cost.** See [the new client](lost-packet-acts-after-deadline.md).
