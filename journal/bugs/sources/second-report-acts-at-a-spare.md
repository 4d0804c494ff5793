# A change's second report acted at a spare

**Found by** a model, reading the code. It was a known issue.

**How it showed.** A station reported a trip with its time, its host died, and the spare delivered the copy without a time. An emptied disk did the same, as did a restart if the copy was over 15 s late. With no fault, a copy that was over 30 s late acted too. The simulator's new story also doubled a repeat without a time, after the spool's files were deleted.

**Cause.** Only the process that took the first report had a digest that both share. The agent guessed from the station's clock.

**Fix.** The agent keeps that digest for its recent changes (`source/RecentChanges`). Another process's report in the other form is a gap, if either came at a connection's start. So is an equal report without a time, under a new boot. `Echoes` keeps a change until its copy has come.

**Test.** The script, also with `--disk`. `SpoolTakeoverTest`, `EchoesTest`, and the simulator's story of two forms.

**Cost.** Up to 8 KiB more for each device of an agent, and about 15 bytes an event on the line. In a connection's first minute, a new change is a gap if the same value came in the other form just before the last connection fell silent. After a reboot, so is an event without a time that equals one of the last.
