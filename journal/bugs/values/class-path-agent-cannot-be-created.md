# The manual left out a step for agents on the class path

**Found by** a model that tested 0.5.0.

**How it showed.** Every server and host had the jar in `HOPMAIL_CLASSPATH`, as the manual said, yet `spawn` answered that no such type exists.

**Cause.** `hopmail init` takes the built-in types from its own class path, once.

**Fix.** Only the manual changed: it names that step. Hosts could report their types instead, but then one host's class path or key would decide what the whole cluster may create, and other hosts would pause such agents.

**Test.** `faults/values/class-path-agent-cannot-be-created` follows the manual as it stands.

**Cost.** None.
