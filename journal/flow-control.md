# Flow control

## The problem

Release 0.2.0 took waiting for loss. Each pair of sender and receiver had a timeout, a full mailbox was polled with payloads, and
one switch held every timer in a district. Past a tipping point, repeats crowded out work and the system stayed down after
the load had gone: 380,000 messages a second fell to 1,000 on 5,000 hosts. [The finite simulator](finite-capacity.md) showed
the same in seven of eight stories. This replaces what [overload.md](overload.md) chose.

## Choices

| Question | Options | Choice |
|---|---|---|
| Where credit is counted | On each link, with grants as frames; or at the origin, returned by the answer | The origin. An answer already exists for every letter, so it costs no frame, and forwarders need no queues. Link credits were not built for mail |
| The signal for admission | Each host's round trip; or the depot's own commit time | The depot's: one controller and not 250 that compete. The host's was not built. A slow uplink is seen by its backlog |
| A full mailbox | One refusal for each sender, then a call; or one list for each depot | One list. A refusal each would alone be 0.16 a message on `hot-receiver.toml`, by arithmetic, against a limit of 0.05 |
| The backstop | Resend; or ask | Ask. The probe has the letter's ordering key, so "missing" means lost and not queued |

## What each part gained

Single runs on shared machines of 8 cores, whose speed differs up to twofold, so the counts are what to trust.

| Part | Workload | 0.2.0 | With it |
|---|---|---|---|
| Waitlists | `hot-receiver.toml`, repeats and refusals a message | About 2.5 | 0.006 |
| Waitlists | `overload.toml`, refusals | 1,146,168 | 556 |
| Channels and probes | `overload.toml`, repeats | 878,563 | 3,382 |
| Channels and admission | `narrow-links.toml`, repeats a message; commands' p99 | 0.8; 3.5 s | 0; 391 ms |

The two figures of 0.2.0 for `hot-receiver.toml` and `narrow-links.toml` are from other machines.

## The windows

The timers' window has since [moved to the hosts](sharing-overload.md).

The first version made commands *slower* than 0.2.0 did. These runs are of `overload.toml` with half its burst, and each figure is a run.

| Timers' target, channels' target | Growth | Commands' p99, ms |
|---|---|---|
| 0.2.0 | | 349, 360, 515, 765 |
| 25, 200 | Doubles, up to twice what is used | 928, 1,061 |
| 25, 60 | The same | 728, 921 |
| 12, 60 | The same | 346, 365 |
| 15, 75 | By an eighth for a second after a cut | 269 |
| **15, 200** | The same | **229** |

A log of the windows showed why: one swung between 128 KiB and 2 MiB within a second, and commands waited in the swings.
The channels' target hardly matters to commands, but a low one costs goodput. In the simulator's rings, over 12 s:

| Timers', channels', growth after a cut | Messages applied |
|---|---|
| 25, 200, 2 | 58,261 |
| 25, 200, 1.125 | 59,480 |
| **15, 200, 1.125** | **61,418** |
| 15, 120, 1.125 | 55,490 |
| 15, 75, 1.125 | 51,662 |
| 15, 75, 2 | 55,009 |

A channel's round trip includes the sender's own queue, so a tight target shrinks it for delay that it did not cause.
At 200 ms the rings later dipped under 80% of the peak for three seconds. On that code, 200 ms applied 61,121 to 63,996 messages, with cuts
of at most a half, 30% or 20% and floors of 16 or 64 KiB, and 300 ms applied 65,626. The channels' target is now 300 ms.

## Elections

With mail bounded, starved machines still collapsed, by way of elections: `steady.toml` at half its rate on 8 cores changed
leaders about once a second and committed under 7,000 messages a second. That machine was also out of memory. A leader's thread came late, a follower stood,
and the takeover's work made the next leader late. `log/Patience` lengthens the wait after each pause that ended.

On three saturated servers (`fleet-1000.toml`), [the rule for slow servers](slow-server.md) took full lines for bad ones. Leaders fled each server
in turn, 38 times, and the worst five seconds committed 22,000 messages a second of 80,000. Now a line that carries as much as ever through
a queue is excused, and a member whose own lines are delayed is no relief.

## Delay that is not the depot's

At 12,000 messages a second on a jittery machine, depots said that they were overloaded. One lucky commit set the base delay, ordinary
jitter then looked like a queue, and the window was cut to its floor. A commit with under 256 KiB in flight now only teaches the
window what the path's delay is. On `depot-outage.toml`, bystanders' p99 was 86 ms in one run before, and 26, 32 and 50 after, with other changes between.

## Wrong guesses

- That a depot which is behind and has grown by an eighth is attracting agents. After a cold start every depot had, through creations, so each
  let in one hop at a time from each other. `steady.toml` then completed 13% of its hops at full rate. Depots that are equally pressed now exchange freely.
- That a window could start at its largest, and double while idle. A sudden burst filled it before any delay was seen.
- That a parked queue needs no probes. The model found two agents stuck at their caps, each holding a letter that was saved but never answered.
- That each sender could ask the home about a depot that is out of reach. That was three lookups for each waiting message. Now a depot asks once for each receiver.
- That a handler with a full outbox should run again only when the outbox shrinks. New code that catches the exception then never ran.
- That a collapse after a change to the windows was the windows' fault. The event loop had begun to spin, from mixing two clocks. A list of CPU by thread found it at once.
