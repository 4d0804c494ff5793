# A late host's lost commands on a shared connector were dropped

**Found by** a model that tested the fixes.

**How it showed.** A host was off during a restore. `unlock --unproved` freed the shared connector, the host's later report was listed nowhere, and the breaker acted twice.

**Cause.** `--unproved` promises to end only locks with no known loss, but an unheard host may know of one. The roster also threw away a report about a connector that was no longer locked.

**Fix.** `--unproved` is refused while any host is unheard. If the operator unlocks the connector by name, later losses go on their host's lock. The connector cannot be locked again, since other hosts have heard that it is free.

**Test.** `UnprovedHostsTest.aLateHostsLossOnASharedConnectorIsListed`, and the script.

**Cost.** [That of the refusal](late-host-leaves-moved-device-unlocked.md).
