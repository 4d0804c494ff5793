# An upgrade in place left a server dead, or on the old release

**Found by** a model, as tester of the operator's tools.

**How it showed.** After a release replaced the folder that `hopmail start` ran from, `servers restart` ended a server that could not start again. If the release was unpacked over the old one, the server came back on the old jars.

**Cause.** A child got its parent's class path, in which the JVM had expanded `lib/*` to the old jars' names. Its JVM flags were the parent's release's too.

**Fix.** A child gets `lib/*`, and the flags in the installed `jvm/` folder. That alone would run a mix of two releases after one is unpacked over the other, so such a folder is refused, by the launcher and by each process.

**Test.** `InstallationTest`. The script's `--over` now accepts that refusal.

**Cost.** A process that ends while its folder holds two releases stays down until the folder is replaced.

`start` itself stays on the old release and its JDK until it is restarted, so a new JDK needs that.
