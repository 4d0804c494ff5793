# One cluster's console erased another's doubt

**Found by.** A model, as tester of the fixes to clients, in Chromium.

**How it showed.** With two clusters of one name in one browser, a Send on the second made a repeat on the first double.

**Cause.** [The cookie](console-forgets-send-in-doubt.md) is shared by all ports, and was keyed by the cluster's name, which is usually the default.

**Fix.** `/v1/whoami` gives the serial number of the cluster's authority, which is random, and the key holds that. So Send no longer needs the status.

**Test.** `neverDoublesASendInDoubt` in the console's tour. Only the script was run without the fix.

**Cost.** None.
