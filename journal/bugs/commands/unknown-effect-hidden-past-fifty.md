# An unknown outcome was hidden behind fifty waiting commands

**Found by.** A model, as tester of clients and connectors.

**How it showed.** Neither `inspect` nor the console offered to resolve it.

**Cause.** Only the oldest fifty effects were shown.

**Fix.** Unknown ones are picked first, and the fifty are still shown in order.

**Test.** `ShownEffectsTest`.

**Cost.** None.
