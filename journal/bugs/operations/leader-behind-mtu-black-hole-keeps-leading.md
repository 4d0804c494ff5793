# A leader whose line dropped large packets kept leading

**Found by** a model, as tester.

**How it showed.** Once one server's line dropped packets of over 1,400 bytes, new callers timed out for good.

**Cause.** Heartbeats are small, and passed. A TLS handshake is not, and none finished.

**Fix.** Its fellows [dial it afresh](../../unreachable-leader.md), and it gives way when most of them cannot.

**Test.** The script of this name, and `GroupHealthTest`.
