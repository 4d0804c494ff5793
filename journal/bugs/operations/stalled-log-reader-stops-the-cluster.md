# A stalled reader of the log stopped the cluster

**Found by** a model, as tester.

**How it showed.** With the servers' standard error blocked, one host's death stalled 5 of 6 groups, and `/healthz` still answered 200.

**Cause.** A group's loop wrote its own log lines, and so waited for the pipe.

**Fix.** A long-running process puts standard output, standard error and each of an operator's appenders behind a bounded queue with its own thread. The JVM's warnings use `-Xlog:async`.

| Option | Why not |
|---|---|
| Logback's `AsyncAppender` | It misses what agents and libraries print, counts no drops, and is bounded in events, not bytes |
| Dropping the newest lines | Those say why a process ended |

**What is left.** The JVM prints its own last line when it runs out of heap or crashes, and that write can wait. The bench's trace is written at once to a mapped file, since its checker needs every record.

**Test.** The script of this name, and `ProcessLogTest`.
