# A new token did not reach a running host

**Found by.** A model, as tester of the operator's tools.

**How it showed.** A host that was off while all its servers were replaced went on dialling the old ones after the documented `join`.

**Cause.** It read its seeds only as it started.

**Fix.** `join` writes new servers into the file in which a host notes those that it learns of, and the host looks at that file every 5 s. Restarting hosts whose seeds changed was the other way, but would have moved healthy hosts' agents.

**Test.** `KitTest.itsHostsAreToldOfNewServers`.

**Cost.** A look at a file every 5 s.
