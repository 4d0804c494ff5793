# A recall dropped the rest of a broadcast

**Found by** a model that tested the fixes.

**How it showed.** After `hopmail recall COURIER`, a broadcast was called done, though 764 of its 900 receivers were neither reached nor counted as returned.

**Cause.** The recall took back one of the courier's reports. A courier retired whenever a report came back, which is right only if its coordinator is gone.

**Fix.** A courier that sends a recalled report again goes on with its work.

**Test.** `RecalledCourierTest`, and the script.

**Cost.** None.
