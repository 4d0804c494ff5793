# Loopholes in holds

A tester who had not written [holds](holds.md) read them, and tried each way round that the code suggested. Every row failed first as a case of `HoldLoopholesTest`.

| What happened | The fix | Rejected |
|---|---|---|
| A hold on `tie-4 `, `TIE-4` or a name with an en dash was in force and stopped nothing | Holds compare folded names. Two devices whose names differ only so are both stopped, which is the safe mistake | Refusing unknown names: a device need not be registered |
| A command was sent under a restore's stop. Depots leave that hold to hosts, and an order may pass a long list of holds | Under that stop a depot releases a command only to a host that has synced it | Making the list a barrier: each hold would stall every host's mail |
| A hold was in force with no attempt listed while a frozen host had one, since the agent had moved to a depot that was silent | The host's depot knows the unknown outcome, and the client lists that while any depot is silent | Calling the hold pending: one dead depot would stop every crew |
| A repeat with a released hold's key was "in force" at a depot that was about to drop it | The roster's refusal is the answer | |
| A device that a held host only reported could be assigned away | Its reporters count as having it | |
| A device behind a shared connector was held at one host, and worked from another | Depots refuse it everywhere. Being in force still speaks only for the named hosts | |
| An unknown outcome behind one shared connector left the device free behind another | Shared devices of one name are one | |
| A depot that returned after the roster had gone never got an emergency stop | Depots pass a stop on every 2 s while it lasts | Passing on every hold: 2,000 of them, from each depot to each other |

A rolling upgrade from 0.6.0 on real processes, with a hold placed right after finalising, let nothing through.

## A command that outwaits a hold

A command was sent after the release if it had been in a parcel throughout, or if its depot had been down.

| Option | Verdict |
|---|---|
| Refuse a release until every depot has confirmed the hold | One dead depot would keep a line off for ever, and a parcel belongs to no depot |
| Compare the time of the release with that of the command | It trusts two machines' wall clocks |
| Have each command note the version of its depot's book, and keep released holds by version | Chosen. It costs 8 bytes for each waiting command |

It errs on the safe side. A depot that lags refuses a covered command that was recorded just after the release. So a release names the depots that lack its version.

A depot that returns may have its host back before it has the book. So an old command first asks the roster, and waits up to 1 s. Waiting longer would make commands depend on the roster.
A depot that cannot reach it therefore still sends the command, as it would while the hold was pending there.
At first that wait's timer outlived its leader. If the same member led again within the second, the ended leader's dispatcher sent the command. Now the timer wakes no agent.

## An unknown outcome at a rewired device

| Option | Verdict |
|---|---|
| Refuse the rewiring | The roster knows no outcomes, and an attempt may become unknown afterwards |
| Hold that name at every host | One unknown `breaker-7` would stop every substation's |
| Have the register remember former hosts | More state, and nothing for devices that were rewired before the upgrade |
| If the outcome's host has ever lost a device, ask the roster who has this one | Chosen. The map has that mark already |

The first version lost a race with a command that came right after the rewiring. Now a depot that has such an outcome lets commands to that name wait for the roster's answer.
Another depot holds the device once it has been told, as for any unknown outcome.

## A roster that has gone back

Witnesses halt such a roster, and a salvage or restore keeps the hold. With the witnesses silenced, a depot took the hold's absence from the next book for a release.
Now only the roster's word ends a hold, and a depot offers again whatever a book lacks. `RestoredHoldsTest` has both cases.
