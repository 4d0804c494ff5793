# The console forgot a send that was in doubt, and its repeat doubled

**Found by.** A model, as tester of clients and connectors, in Chromium.

**How it showed.** As [before](../clients/console-send-doubles.md), but after `hopmail console` had been started again, or when Send was pressed before the first status had come.

**Cause.** Local storage belongs to one port, and the console takes any free one. The key also held the cluster's name, which was not yet known.

**Fix.** The number in doubt is kept in a cookie, which all ports share, and a send is refused if the browser does not keep it. Its key [no longer needs the status](console-shares-doubts-between-clusters.md). A fixed port would have failed in silence whenever it was taken.

**Test.** `neverDoublesASendInDoubt`, in the tour that `ConsoleTest` runs.

**Cost.** A cookie for each send in doubt, until the next Send to that agent. It names the agent and the operator, and other servers on 127.0.0.1 are sent it too.
