# A late Modbus answer was taken for the next request's

**Found by.** A model, as tester of open leads.

**How it showed.** Behind a device server that hands a late answer to whichever connection is open, two readings were swapped, a write that acted was refused, and one that did not was confirmed.

**Cause.** The transaction id was always 1.

**Fix.** Each address has a counter with a random start, and answers with other ids are passed over until the timeout. A gateway that puts a new id on an old serial answer cannot be caught.

**Test.** `ModbusAnswersTest.aLateAnswerToAnEarlierRequestIsPassedOver`. `onlyTheWritesOwnAnswerIsBelieved` had the id 1 written into it; it now takes the id from the request, with the same eleven cases.

**Cost.** A unit that does not echo the id, against the specification, now gives unknown outcomes.
