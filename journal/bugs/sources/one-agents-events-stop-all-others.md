# Events for one missing agent stopped all of a host's

**Found by** a model, testing 0.5.0.

**How it showed.** A trip for a sound agent was refused as `overloaded` for as long as the other name was missing.

**Cause.** All agents shared 8 MiB, and each repeat took more of it.

**Fix.** Repeats take none, and an agent gets more only while it holds less than is free (`client/SourceRoom`).

**Test.** `SourcesTest.eventsForAMissingAgent…`

**Cost.** A host holds up to 16 MiB and one event, so that one agent still has 8.
