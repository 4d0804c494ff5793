# The console forgot sends in doubt

- **Found by:** reading.
- **Showed as:** a repeat could double after 48 later sends, or after a dialog said that its fate was unknown.
- **Cause:** the oldest doubt was evicted, and an unknown fate settled a send.
- **Fix:** a 49th doubt is refused. An unknown fate stays until the operator chooses to send anew. The same text from another browser or host name, or after a shown receipt, cannot be told from a wanted second message.
- **Tests:** `neverForgetsASendInDoubt` and `neverSettlesAnUnknownFate` in the tour that `ConsoleTest` runs.
- **Cost:** a rare refusal.
