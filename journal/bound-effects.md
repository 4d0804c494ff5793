# Binding an effect to its host

**Problem.** An effect went to whichever host had its agent at release. With a connector for each substation, `effect(); hop()` operated two hosts' devices with no fault at all, and after a crash a queued "close" went to the next substation and was confirmed. The simulator and `verify` missed it because all hosts shared one device. Separately, only an effect's first attempt was committed, so a 3 s command acted at 33 s.

**Where it acts.** An effect on a local connector records its host. The question is what to do when the agent is somewhere else. The options were compared by argument; only the last was built.

| Option | For | Against |
|---|---|---|
| Refuse at once | Simplest | One wrong suspicion of 1.5 s, or one restart, cuts an agent off from its breakers until an operator moves it |
| Relay the command to its host | The agent stays put | A second at-most-once protocol, between depots, and any host's key could operate any substation without the agent going there |
| Take the agent back | Uses the hop, which is already exactly once. A restarted host's gateway gives the true outcome | The agent hears an arrival that it did not just ask for |

The agent goes back, and an effect waits 5 s for a host that is down. Waiting without limit was rejected: a "close" that acts when a host returns hours later is the same fault as a missed deadline.

**Attempts.** Each is now committed before it is made, and goes to a connector at most once. The log therefore knows how far any has got: not sent, turned away, or uncertain. That alone decides between expired, refused and unknown, for a deadline, a withdrawal and a lost host alike. It costs one more commit for an effect with ids and no deadline, and two for each retry. The back-off is committed too, or an agent that hops would restart it. An endpoint that answered 404 for 90 s got 10 attempts, where it had four a second.

Letting a new host simply repeat an attempt of unknown fate would save two commits. But then "attempt 3 was not sent" from the old host could arrive while the new one is sending it.

**Older data** does not say where an effect was recorded. If the agent has only ever chosen one host, that is the one. Otherwise the effect needs a shared connector, or ends as unknown or refused. The binding is worked out from the trail when it is needed and never stored, since one member may replay a record that another has in its snapshot.

**Ids** get 63 random bits from the host's start and the turn's time. A cluster's id would not do: a restored copy has the same one.

**Agents that keep hopping.** A hop waited one second for the work that its agent had brought, so anything slower was fenced for ever. It now also waits for the first message, the first due timer and each device's first command. Waiting for all of them would hold an agent with a full mailbox for hours.

**A wrong guess.** That wait counted an effect bound to the hop's own destination, so each waited for the other. Seed 5 found it, after 100 seeds had passed on the code before.

**Reads** share the effects' queue, binding and attempts, and differ in three rules: they can never have acted, they pass an unknown outcome, and at most eight run at once, since no cap turns their answers away. A webhook's reads have their own URL, or an endpoint written for commands would carry one out.
