# A transient password with an initialiser was stored

**Found by.** A model, as tester of the clients and connectors.

**How it showed.** A field that its class filled from the environment was in the state, and shown over HTTP.

**Cause.** The copy's initialiser gave the same value, so the trial took it for a cache.

**Fix.** [No trial is made](cached-getter-still-dropped.md).

**Test.** That fix's, and the script.

**Cost.** That fix's.
