# A standby that brought nothing left no gap

**Found by** a model tester of the fixes, with the fault script of this name.

**How it showed.** A standby was granted, acknowledged an event during a cut, and died. Its grant was taken back before the agent's next event. The usual host went on with no gap.

**Cause.** An agent noted that its device had a standby only when it got a letter.

**Fix.** The roster counts the withdrawal of a device's grant as a move, in `Handovers`. A depot's leader asks for that count again once its map shows a withdrawal.

**Test.** The script, and `SpoolTakeoverTest.norDoesOneThatCameAndWentBetweenTwoEvents`.

**Cost.** One gap for the device's agents at each withdrawal. After the withdrawal of any grant, each device's next event needs one answer from the roster, as after a change of leader.
