# Dead links and misleading notes in the console

**Found by.** A model, as tester of the console, in Chromium.

**How it showed.** Alerts about memory and certificates linked to agents that did not exist. "Retry failed" ignored the phase filter. Back left a dialog over another agent. A signed-out user was told that the cluster was out of reach. Pages of agents named `.` or `..` failed, and a failure's toast looked like a success.

**Cause.** Separate oversights.

**Fix.** Each is mended where it arose. The two names that no URL can hold are shown without a link.

**Test.** `avoidsDeadEnds`, in the tour.

**Cost.** None.
