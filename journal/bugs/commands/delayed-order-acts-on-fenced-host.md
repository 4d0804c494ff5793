# A delayed order acted on a fenced host

**Found by** a model tester of 0.5.0, with `faults/commands/delayed-order-acts-on-fenced-host`.

**How it showed.** A host's line got a delay of 2.6 s as a command was released. The depot moved the agent, whose heir worked a device. The order then reached the old host, which closed the breaker.

**Cause.** The host took each order and pulse as fresh word from its leader, however long it had been on its way. The depot fenced by unrelated timeouts: 1.5 s of silence, or 40 ms after a link closed. A deposed leader still sent pulses.

**Fix.** A host starts a command only under a lease (`uplink/Lease`). That runs for 2 s from when the host sent an offer or a beat that its leader answered, and a leader answers only once a quorum has confirmed it.
The depot neither moves nor parks an agent with an open attempt, nor asks another process about that attempt, until the lease is over (`depot/leader/effect/Fencing`). A new leader, or the new depot of a host that changed district, counts from when it took the agent over.

The answer is the `Time` frame that beats already could ask for, followed by a pulse of the session's term. So no format changed, and commands work among mixed releases. A new field in the pulse would have needed a second mechanism until the upgrade was finalised.

Renewing the lease all the time was tried first. It raised an idle host's frames from under 9 a second to 12.6.

**Tests.** `LeaseTest`, of which five cases fail on 0.5.0. On every seed the simulator checks that no attempt starts after its agent's fence, and some seeds delay orders by seconds.

**Cost.** An agent that is in mid-command is rescued up to 2.25 s later. A host's first command after 10 s without one takes one more round trip. Until then each of its beats costs a packet and a round of heartbeats more.
A round trip of over 1.5 s puts some attempts off, and one of over 2 s all of them, with a `failing-effect` alert.
