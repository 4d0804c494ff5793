# Dead Modbus units starved a neighbour

**Found by** a model tester of 0.8.0, as a lead.

**How it showed.** With six dead units behind one gateway, requests were given up before their turn.

**Cause.** A request waited for the gateway for four timeouts. Its retry joined the end of the line.

**Fix.** The wait for the gateway ends only at the request's deadline. Of the units that did not answer last time, only one at a time joins the line.

**Test.** `ModbusAnswersTest.deadUnitsKeepNoNeighbourFromItsTurnAndThenLetItPass`.

**Cost.** A unit that has come back waits once behind the dead ones.
