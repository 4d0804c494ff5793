# A listing of holds delayed the emergency stop by 17 s

**Found by** a model tester of 0.7.0.

**How it showed.** There were 1,500 holds and 15,000 unknown outcomes.

**Cause.** The client tested each attempt against each hold, on the thread that had to send the stop.

**Fix.** Attempts are indexed by device and by host. Holds that wait for the same hosts share one list of them.

**Test.** The script.

**Cost.** None. The HTTP answer still names each pending host for each hold.
