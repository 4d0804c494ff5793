# One fast machine with a host and a server fired timers early

**Found by** a model, as tester.

**How it showed.** The machine's clock jumped an hour while one of the two other servers was down, or 50 ms further away. A timer with 50 minutes to go fired.

**Cause.** The server on the host's machine and one other made a majority. Their bounds spanned both times, so the host's own stood.

**Fix.** A majority checks a host's clock only if the resulting time lies among those of the other machines that answered.

**Test.** `SharedClockTest`, and the script.

**Cost.** Such a host waits, with a `clock-skew` alert, while the only other server that answers disagrees with it, whichever is right.
