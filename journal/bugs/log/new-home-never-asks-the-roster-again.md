# A home of a new cluster never created an agent

**Found by** a model, whose scripts met it in two of about ten starts.

**How it showed.** A sound new cluster refused creations for two minutes, until the script ended, with a `creations-wait` alert that named the roster.

**Cause.** The home was elected before its server knew the level, so it did not await the roster. It then asked, and dropped the answer. Its next review awaited the roster, which it never asked again.

**Fix.** It asks for as long as it awaits the roster.

**Test.** `LateLevelTest`, and the script.

**Cost.** None.
