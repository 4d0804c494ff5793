# A transient field made a repeat other content

**Found by.** A model, as tester of the clients and connectors.

**How it showed.** A message counted its tries in a transient field with a getter. Its repeat was refused as saved with other content.

**Cause.** The field was written while it had its initial value, which the trial took for a cache's.

**Fix.** [The same fix](cached-getter-still-dropped.md).

**Test.** `HelperMethodTest.aTransientFieldsOwnGetterIsLeftOutWhateverItHolds`.

**Cost.** That fix's.
