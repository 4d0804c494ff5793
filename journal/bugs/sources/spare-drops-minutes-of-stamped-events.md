# A spare dropped minutes of new events

**Found by** a model tester of the fixes, with the fault script of this name.

**How it showed.** After an orderly move, a busy station's next 90 changes were all gaps. Each came first without a time.

**Cause.** Every such event of a connection's start was withheld if another host had brought the last. At a busy station the start lasted five minutes.

**Fix.** Without a standby, only an event that equals a recent change is withheld. The start also ends after 46 frames, since the station can repeat no more.

**Test.** The script, and `SpoolTakeoverTest`.

**Cost.** None.
