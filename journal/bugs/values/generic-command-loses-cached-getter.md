# A generic command lost its cached value

**Found by.** A model, as tester of the clients and connectors.

**How it showed.** A device got a command without `watts`.

**Cause.** Its object was read back as its raw class, which failed.

**Fix.** [The same fix](cached-getter-still-dropped.md).

**Test.** That fix's.

**Cost.** That fix's.
