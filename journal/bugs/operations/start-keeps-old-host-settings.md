# A host under `start` never read connectors that were added later

**Found by.** A model, as tester of the operator's tools.

**How it showed.** After a restart of the host its agent was paused, for lack of the connector.

**Cause.** Its command line was made once, with `--seeds` if the file then had no connectors, which skips the file.

**Fix.** The command is made at each start, from the latest file.

**Test.** Its script, which `.ci/run` requires to pass.

**Cost.** None.
