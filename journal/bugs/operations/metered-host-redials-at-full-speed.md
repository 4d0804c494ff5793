# A refused host dialled at full speed

**Found by** a model tester of 0.7.0.

**How it showed.** A metered host with a wrong clock cost its line 1 MB a minute, without end.

**Cause.** Each of its callers dialled again within a second, whatever had ended the last dial.

**Fix.** A host's process waits before it dials an address where a certificate or an identity was refused (`net/Rebuffs`). The wait is a third of the time that this has lasted, and a minute at most. While its leader answers, a metered host also backs off from a member that is down.

**Test.** `RebuffsTest`, and the script.

**Cost.** A host that has long been refused joins up to a minute after the cause has gone.
