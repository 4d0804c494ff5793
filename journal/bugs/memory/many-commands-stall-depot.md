# One agent with commands for 10,000 devices stopped its district

**Found by** a model, as tester of devices and connectors.

**How it showed.** One turn recorded 10,000 commands for a gateway that was down. A bystander on another host waited 67 s
for one answer, and leaders ended 15 times, each new one falling into the same work.

**Cause.** The end of each attempt ran `Releases.review`, which looks at every device, so one round of retries took 10^8
steps on the depot's thread. A waiting hop was reviewed in the same way after each outcome. Within one review, each
effect that waited for its agent to go back asked again whether it could, which also looks at every device.

**Fix.** `ReviewPace` gathers the reviews of an agent with over 64 devices into one for each 10 µs a device, for effects
and for hops. The way back is asked once in a review. The rules that run for each turn while a hop waits now stop at the
first device that decides them. Reviewing only the device that changed was the proposal, but deadlines, drains, reads
and host binding all cross devices, and each would have needed an index of its own.

**Test.** `ManyDevicesTest`, with and without a waiting hop. Simulated time cannot show a long step, so it compares the
bytes allocated with those for the same commands from 100 agents.

**Cost.** The next attempt or the hop of an agent with 10,000 devices starts up to 100 ms later. Its reads run eight at
a time, so they pay that once for each eight. A turn that redirects a waiting hop still looks at every device.
