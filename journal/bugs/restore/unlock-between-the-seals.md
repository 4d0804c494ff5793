# A cut had an unlock without the repeat that it followed

**Found by** a model tester of 0.5.0, by reading. It was then shown in the simulator, and not on real processes.

**Symptom.** A repeat was withheld and its device unlocked while a backup was ending. After a restore of that cut the repeat was sent, and the breaker acted twice. A move in the register could likewise leave a device's lock at its former host.

**Cause.** The roster's part of a cut ends after the depots' parts.

**Fix.** A backup cuts again if a device was unlocked or moved in between.

**Test.** `OrdersDuringACutTest`, whose two cases failed first.

**Cost.** A cut of a restored cluster asks the roster once more, and reads its audit trail twice while anything may be locked.
