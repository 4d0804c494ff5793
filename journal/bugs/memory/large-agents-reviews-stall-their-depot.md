# Reviews of many large agents stalled their depot

**Found by** a tester.

**How it showed.** While three agents' 30,000 commands failed, at devices with names of 190 characters, other agents waited 32 s.

**Cause.** An agent with 10,000 devices was reviewed ten times a second, whatever else its depot had to do. A few such agents took the whole thread.

**Fix.** They share one pace: with over 10,000 devices due, every such review waits longer in proportion (`depot/leader/Reviews`).

**Test.** The script `whole-fleet-at-its-limits` with `chars=190`. Without the fix, these reviews took half of the servers' samples and a bystander waited 5 s, which is within the script's bound. The wait of 32 s did not recur.

**Cost.** Where twenty agents of a depot have 10,000 busy devices each, their commands start up to 2 s later. Agents with up to 64 devices never wait.
