# A mesh that has taken the reserve in one burst

[Ended](pressure-at-the-source.md) with the rules that it describes. A model found it while it fixed [a twin](bugs/memory/mesh-that-logs-deadlocks.md). It has been seen only in the simulator, on budgets of 16 to 64 MiB.

Two depots on one server each see the other's use a tick late. In four runs of five, a mesh's first turns took 89 to 111% of the budget before any was held. Its tokens would free that at their ends, but each turn on
the way notes over a 64th of a token, and such turns go on only up to seven eighths. `WaitsEndTest.aMeshThatNotesFinishesThoughTwoDepotsHaveFilledMemoryAtOnce` shows it.

**Turned down.** Letting those turns go on past the budget. Agents that pass a message round for ever would then leave others no allowance, as [held agents once did](bugs/memory/held-agent-draws-mail-past-budget.md).

**Not tried.** Preventing the burst, by having a server's depots count each other's proposals at once.
