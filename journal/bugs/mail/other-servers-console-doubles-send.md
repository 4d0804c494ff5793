# A repeat on another server's console doubled

**Found by.** A model, as tester of the later fixes, in Chromium.

**How it showed.** A send in doubt on one server's console was repeated on another's, under the same host name, and applied twice.

**Cause.** [Only signing in](console-shares-doubts-between-clusters.md) gave the cluster's authority. A server's own console fell back on its port.

**Fix.** `/v1/whoami` gives it, on every console. The advice now says at which host name it holds, since cookies go no further.

**Test.** The script. The console's tour checks that the key follows `whoami`.

**Cost.** One more field in that answer.
