# A call about holds hung once its client was closed

**Found by** a model tester of 0.7.0, with the fault script of this name.

**How it showed.** One thread waited in `hold`, `holds` or `releaseHold`, and another closed the client. The future never ended.

**Cause.** The call polled with a timer, and a closed client runs none.

**Fix.** It waits with `Calls.sleep`, which a close wakes. The call then answers with what it has heard.

**Test.** The script.

**Cost.** None.
