# `up` could not start after a host was removed over HTTP

**Found by.** A model, as tester of the operator's tools.

**How it showed.** It waited three minutes for that host, and exited.

**Cause.** Only the command line rewrites `cluster.toml`.

**Fix.** `up` starts the servers first, and takes their map if it revokes one of the file's hosts.

**Test.** Its script, which `.ci/run` requires to pass.

**Cost.** One more call as a trial starts again.
