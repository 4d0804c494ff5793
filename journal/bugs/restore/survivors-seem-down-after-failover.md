# Running servers seemed down just after a failover

**Found by** a model tester of 0.8.0.

**How it showed.** `servers remove` said that no server could take over, though three ran at the surviving site.

**Cause.** A server looks for the roster's leader by dialling each member in turn, and waits 3 to 12 s for one whose machine is off. The new leader judges who runs after 3 s.

**Fix.** A server of the surviving site dials no roster member at the fenced one, and hangs up on it.

**Test.** `FailedOverServersTest`.

**Cost.** None.
