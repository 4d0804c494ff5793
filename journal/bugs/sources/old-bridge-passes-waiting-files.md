# An MQTT bridge of 0.5.0 passes messages that wait on disk

**Found by** a model, as tester. **Open.**

**How it shows.** A bridge is taken back after the upgrade was finalised, and delivers new messages past 20,000 that wait in `FILE.state`.

**Cause.** That release reads nothing but its options, its credentials, its broker's session and the last byte of its dead letters. So one of those, or the cluster, would have to stop it.

| Try | Why not |
|---|---|
| Make the dead letters read-only while messages wait | Run, and it failed: root opens the file all the same. Anything else in its place would fail its readers too |
| Write a `gap` as messages move to disk | It would be false nearly always, and hide the true ones |
| Leave a message in the session, which the old bridge would list as `invalid` | The bridge would have to publish, and a broker may end its connection for that |
| Mark the source in its agent | The agent is the very thing that is missing or full |
| Have the roster bar that client's old releases while messages wait | It would work, so a fix is possible. It needs a new record and a new right, and would stop old programs that share the credentials, since a server cannot tell those from a bridge |

**Test.** `old-bridge-passes-waiting-files` is expected to fail.
