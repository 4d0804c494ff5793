# A locale that was not installed changed what `send` saved

**Found by.** A model, as tester of clients and connectors.

**How it showed.** With a UTF-8 locale that the machine lacks, as ssh brings along, accents in names and messages were replaced.

**Cause.** The JVM then falls back to ASCII, and the launcher looked only at the locale's name.

**Fix.** The launcher asks `locale` which encoding is in force.

**Test.** Its script, which `.ci/run` requires to pass.

**Cost.** One more short process at each start.
