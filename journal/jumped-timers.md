# Timers under a jumped clock

## The problem

On commit `98517b7`, `hopmail verify` failed seeds 8306 and 8307 in both layouts: a timer was pending two minutes after
healing. Both seeds put a host's clock ahead near the end, by 56 and 42 minutes. Once witnesses recorded due times, it was
plain that those timers were not yet due. The check was wrong, and had to be replaced by one as strict.

## Options

| Option | Result |
|---|---|
| Excuse timers that are not due | Not built. Nothing would show that they ever fire |
| Put every clock ahead as soon as the load ends | Not built. It would hide a timer that is half an hour late |
| **Settle on true clocks until only those timers are left, then put the clocks ahead** | All four runs held. The judge and its two minutes are unchanged |

## What failed

The first version trusted the recorded due time, which comes from the host under test. Four bugs were planted to test
it. It caught a far timer that never fires, one dropped on a hop, and ordinary timers that are 30 minutes late. It missed a
host that tells one turn in ten the wrong time. A timer now waits for the advance only if the machine's own clock shows that
it was set on the jumped host, during the jump or within 5 s of its end. That catches all four.

A jump of about two minutes, late in a run, can still make a timer due too near the deadline, and fail the check falsely.
