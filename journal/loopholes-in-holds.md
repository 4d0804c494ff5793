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

Two stay open as known issues. A command that is in a parcel throughout a hold is sent after the release. Refusing it needs each depot to keep the scope and time of released holds.
An unknown outcome does not follow a rewired device, since the roster knows no outcomes.

One guess was wrong. A roster or depot that goes back to old disks does not release a hold in silence, because witnesses halt it first.
A rolling upgrade from 0.6.0 on real processes, with a hold placed right after finalising, let nothing through.
