# A host with a fast clock brought back an old event

**Found by** a model, reading the code. It was a known issue.

**How it showed.** A host started during a cut with its clock ahead, and took an event. The device went to a spare and came back, and that event followed the spare's. A spare whose clock was behind lost its first events to dead letters.

**Cause.** The depot ordered two hosts' events by times that no server had checked.

**Fix.** Each record says whether its time was checked. A process corrects its own records once it hears the servers' time (`spool/SpoolClock`). Any other unchecked time counts only as far as the device's own agrees.

**Test.** The script, and `SpoolTakeoverTest`.

**Cost.** If a host takes events without a time during a cut and restarts before it ends, and another host has reported since its last checked event, they become gaps or dead letters. After a cut, forwarding waits up to 3 s for the servers' time.
