# A bridge that reached no server raised no alert

**Found by** a model, reading the code. It was a known issue.

**How it showed.** A bridge that was cut off looked like one that was stopped, and only its own log said that records waited.

**Cause.** The cluster did not know which bridges to expect.

**Fix.** From level 9 the roster notes when it last heard from each group or client id. A bridge that is stopped by a signal deletes that note. After 45 s of silence there is a `bridge-silent` alert, for up to a day.

**Test.** The script, and `BridgeDeskTest`.

**Cost.** One commit in the roster for each bridge every 10 s. A bridge that is killed, or ends with an error, has the alert too. One of a Kafka group's bridges stands for all.
