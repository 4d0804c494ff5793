# An agent that polled two meters never hopped

**Found by** a model, as tester of devices.

**How it showed.** One read was always unfinished, so neither its own hop nor a move ended, and there was no alert.

**Cause.** A hop waited for every local effect, also those from after the request, and reads raised no `hop-held`.

**Fix.** A turn that records an effect is put off once only effects from after the request hold the hop. That covers moves, named hosts and hops to the present host. A hop that reads hold raises the alert.

**Test.** `CommandPlaceTest.anAgentThatPollsTwoMetersStillLeaves` and `anAgentThatPollsTwoMetersStillArrivesAtItsOwnHost`. `ReadScenariosTest` expected no alert for a held hop, and now expects it.

**Cost.** Polling stops while the last reads end.
