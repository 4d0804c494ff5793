# An HTTP purge at a cut-off server dropped later mail

**Found by.** A model, as tester of the core.

**How it showed.** A server was cut off from its peers for 8 s. Its caller hung up after 5 s and repeated the purge elsewhere.

**Cause.** [That of the frozen server](frozen-gateway-purges-later-mail.md).

**Fix.** The same.

**Test.** The same.

**Cost.** The same.
