# Alerts showed mail outside the grant

**Found by.** A model tester of 0.7.0.

**How it showed.** The alerts `paused` and `rejected` quoted other agents' messages to a limited reader.

**Cause.** Every right includes the status, and alerts quote errors.

**Fix.** `Discretion` gives six kinds of alert a fixed text, unless the caller may read every agent. A lock's lost commands lose their text too, unless the caller may end that lock.

**Test.** `faults/access/alerts-show-mail-outside-the-grant`, and `TrueRefusalsTest`.

**Cost.** A limited reader must inspect even their own agents for the cause.
