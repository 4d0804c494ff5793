# An agent whose hop waited for memory stopped for good, with no alert

**Found by** a model, as tester.

**How it showed.** An agent of 48 MiB, on servers of 512 MiB, asked to hop to another district. Its next turn recorded a command. It handled no mail from then on, and `status` was healthy.

**Cause.** That turn was put off until the hop ended, and the hop waited for memory without limit. An agent that stands still cannot shrink. Only a wait for the agent's own work raised `hop-held`.

**Fix.** A hop that has waited 10 s fails if its agent stands still and does not fit. Every other wait of a hop raises `hop-held` after 10 s, with its reason, as does that of an agent that is going back to stay.
The way back for a command had the same endless wait. Lack of memory now counts there as a host that is down does, and the command ends after 5 s.

**Test.** `HopsWithoutRoomTest`, and [`faults/memory/hop-without-room-stops-agent`](../../../faults/memory/hop-without-room-stops-agent).

**Cost.** In a shortage that would have passed, such a hop can fail, and the commands for its host are then refused.
