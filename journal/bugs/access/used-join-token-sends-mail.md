# A join token's certificate could send mail

**Found by** a model that tested 0.5.0.

**How it showed.** A token was used and its client revoked, yet the certificate inside it saved a record at an agent.

**Cause.** That certificate has a host's role, and any host could report a device's event.

**Fix.** A member takes such an event only from a host of its map. The refusal is one that a host repeats, since a new host may be ahead of the member's map.

**Test.** `StrangeHostTest`, and the script.

**Cost.** None.
