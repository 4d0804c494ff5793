# A lagging report confirmed a jammed switch (and K20)

## What was seen

A model tester of 0.7.0 found it. A close was `CONFIRMED` by a report from before the command, which had waited in the station's queue.

## Cause

A report counted unless its time was from before the connection. An old interrogation counted too, and a station's fast clock hid any old report.

## Fix

Only an interrogation that was sent after the station had finished confirms a position. An event only prompts one. Its unchanged values are no events, or an agent that commands on each event would never stop.
A point that the station leaves out of its interrogations is confirmed by an event with a valid time after the execute. A read of a value that may be buffered first interrogates.

## Test

`faults/commands/lagging-report-confirms-jammed-switch`, and `WireTest`, which also has a station whose clock is 70 years ahead.

## Cost

One interrogation for each command to a switch with a status, and the next command waits for its end. A read can still give a buffered event if the station's clock is ahead and the event comes after the interrogation.
