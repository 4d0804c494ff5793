# A cached value was still left out of a command

**Found by.** A model, as tester of the last fixes to values.

**How it showed.** A getter that caches in a transient field was missing from a device's command if its object was generic, immutable, or referred to its owner.

**Cause.** [Each such getter was judged](command-loses-cached-getter.md) by reading its object back alone, and an object that could not be read was taken to hold a secret.

**Fix.** No trial is made. A getter whose code sets its field, and looks at the rest of its object, is a helper with a cache, and is always written. Any other getter of a transient field is never written. This is the third rule for them: both earlier ones looked at values, so the same class gave different JSON from one write to the next.

**Test.** `HelperMethodTest.aCacheIsWrittenWhereNoCopyCanBeReadAndWhatIsOnlyWrappedOrCreatedIsNot`. `ReleasedValuesTest` now expects exactly 0.3.0's JSON without such a field, where it took either.

**Cost.** A transient field that a constructor computes is left out, as the manual says. 0.3.0 mostly refused such a class, but wrote the value if the field was inherited, if unknown properties were ignored, or inside a list for an outside reader. The changelog has the step.
