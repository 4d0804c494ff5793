# Many small loads failed their host

**Found by** reading, as what [the fix for large loads](slow-load-fails-its-host.md) had left.

**How it showed.** Forty agents of 12 kB were loaded over 64 kbit/s with a queue of 4 s. The host was declared down after 10 s, and none had run.

**Cause.** Agents of up to 16 KiB were sent unpaced, however many there were.

**Fix.** Until a line has proved wide, only copies that fit 8 KiB, and then 2 kB a second, go unmeasured. A first version let one more pass, and the host still failed in one run of three. The rest go one after another, within the window of `host/LineProbe`.

**Test.** The script, which now takes 80 s to run all forty.

**Cost.** The first crowd of agents on each link waits about five more round trips. A measured copy takes at least two frames, and their answers.
