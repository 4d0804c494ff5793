# A second connector could not load its native library

**Found by.** A model tester of 0.7.0.

**How it showed.** A host with two connectors of one class did not start.

**Cause.** Each had a class loader, and the JVM gives a native library to only one.

**Fix.** Connectors with the same jars share a loader. Each loader also registers its JDBC drivers, which the JDK looks for only once. That part has no test.

**Test.** `faults/commands/second-connector-cannot-load-its-library`.

**Cost.** Such connectors share their static fields.
