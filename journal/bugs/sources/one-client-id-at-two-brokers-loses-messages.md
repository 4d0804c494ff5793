# Two bridges with one client id lost equal messages

**Found by** a model, reading the code.

**How it showed.** Two bridges with `--at-least-once` read two brokers, and their agent got 1,672 of 2,000 messages, with no dead letter. It is a race, and a run with 600 passed.

**Cause.** They share a source, and number from their clocks. Equal messages in one millisecond got one number, and the second was a `duplicate`.

**Fix.** A record that the bridge has numbered is sent again after any `duplicate`. A source for each broker was rejected: agents would see another sender, and two brokers may both be `localhost`.

**Test.** `BridgeTest.anUnnumberedRecordIsNotTaken…`

**Cost.** With `--at-least-once`, a lost answer now repeats a short batch too, as it did a long one.
