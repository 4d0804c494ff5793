# One failed launch ended `hopmail start`

**Found by** a model, trying Hopmail as an operator would.

**How it showed.** After the JDK was updated in place, restarting one host ended the supervisor and its other children.

**Cause.** The JDK's spawn helper refuses a JVM of another version, and the supervisor did not catch a failed launch.

**Fix.** It forks without the helper. A launch that fails for any cause counts as a process that ended, and is tried again.

**Test.** `ChildProcessTest`, and the script.
