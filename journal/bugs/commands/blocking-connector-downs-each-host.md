# A connector that blocked got host after host declared down

**Found by** a model, as tester of earlier testers' leads.

**How it showed.** A shared connector blocked for 3 s in each attempt. One command brought 28 `host-down` events in 45 s, and never ended.

**Cause.** Connectors were called on the thread that sends heartbeats, and the lost attempt followed its agent to the next host.

**Fix.** Each connector has a thread of its own, so it is still called by one thread at a time, and in order. The deadline is checked again when an
attempt's turn comes.

**Test.** `ConnectorThreadTest`, and the script for the whole host. The test fails when either the thread or the second check is taken out.

**Cost.** One hand-over between threads for each attempt. Not measured.
