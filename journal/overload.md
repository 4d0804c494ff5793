# Overload

## The problem

The first large run collapsed. A cold JVM is slow for its first 15 s, so a cluster that starts at full rate is briefly
overloaded, and it never came back: at a quarter of `steady.toml` it committed 248 messages a second of 37,633 due. The
homes had routed 1.46 million envelopes for 450,000 messages, which pointed at resends.

All figures here are single runs, on a machine that was shared until the third row.

## What was tried

| Step | Result |
|---|---|
| Resend after 200 ms, or four times the usual delay; hold timers at 300,000 waiting strands | Collapse. The usual delay was learned only from mail that had not timed out, so it never grew |
| Resend after 1 s, at most 512 a tick; hold timers at 8,192 strands on their first attempt | Recovers from a cold start at 40,000 msg/s. At 200,000 it stays at 159,000 with seconds of mail in flight, 238,800 refusals and a 10 GB heap |
| Hold at 2,500, checked at each burst; a strand counts until its third timeout; a host's window counts messages and admits timers in order | 186,000 to 250,000 msg/s under the same load, no refusals, a 2.6 GB heap, and it settles in 1.6 s |

## The choice

The last. Links lose nothing while they last, and a new link or leader triggers a resend at once, so a timeout is only a
backstop and can be long. Admission is kept tight because a deep queue makes each message dearer: it is promoted by the
collector and has left the cache by the time it is handled.

Mail toward a group that is out of reach stops counting at once. Otherwise one dead depot would stop every district's timers.

## After a long backlog

`servers.toml` at full rate, on 3 depots and a shared machine, fell behind and failed to settle. With the machine two-thirds
idle it committed under 15,000 messages a second, and counted 8.8 million refusals: every sender of a full mailbox asked again
each 50 ms. Senders now back off to 1.6 s, a burst reads at most 256 KiB from each link, and the bench gives that load 6
depots. The next run, on a quieter machine, kept up and settled. Which of these mattered most was not separated.

## Wrong guesses

- That stopping all timers at a threshold was enough. Releasing them all at once, each with a backlog to send, was the next overload.
- That a reconnected host could be sent all its agents at once. On starved cores, three runs ended with a depot's hosts out
  of session, once with 50,000 agents. The likely cause is a link so busy that the host gave it up and began again. Reloads are now paced.
- That a due timer should run before waiting mail. An agent that was always due to hop then had every mail turn fenced.
- One pattern was never explained: in six overloaded runs, some agents stayed dormant and woke at about 1,000 a second. It
  has not been seen since timers are admitted in order.

## Agents that never finish anything

An agent that hopped in every `onArrival` was suspected of starving its mail. The test showed that its mail and timers got
through, and that its effect never did: an outcome is accepted only from the current incarnation, and the device took longer
than a stay. A hop now waits up to a second for what the agent brought with it (`depot/Arrears`).
