# A retrying source ended records unsettled when its client was full

**Found by** a model, testing 0.5.0.

**How it showed.** 143 of 500 large records were `overloaded`, and a later one `out-of-order`.

**Cause.** A record with no room was refused at once.

**Fix.** Its `send` waits for room. The client's own thread and a host's connectors cannot wait, and are still refused.

**Test.** `EmbeddedClientTest.aRetryingSourceWaits…`

**Cost.** `send` can block.
