# A transient field with a getter was stored

**Found by.** A model, as tester of the fixes to values.

**How it showed.** A `transient` password was saved, and shown over HTTP. 0.3.0 refused that write.

**Cause.** [Writing every getter's value](message-as-map-loses-getter.md) took the field's own getter for a helper. The test that held this had been changed to expect it.

**Fix.** Such getters are written only if the value that is read back gives the same, as with a cache. [Each is judged alone](command-loses-cached-getter.md). Always leaving them out was tried first: `ReleasedValuesTest` showed that it changed 0.3.0's JSON, and broke builders that take such a value.

**Test.** `HelperMethodTest.anIgnoredMethodLeavesOutOnlyTheFieldThatItGets`, with its earlier assertion. In one of its 1,000 classes 0.3.0 wrote such a value too, so `ReleasedValuesTest` now accepts its JSON without that value.

**Cost.** One more write and read of an object with such a getter. Not measured.
