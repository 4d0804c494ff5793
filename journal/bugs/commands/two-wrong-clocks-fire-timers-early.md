# Two wrong clocks fired timers early (K22)

## What was seen

A model tester of 0.7.0 found it. With one server down, a host and a second server jumped an hour ahead. A timer fired 50 minutes early.

## Cause

After 2 s the host took one server that matched it, though another contradicted it.

## Fix

A server that still shows what the last majority agreed on proves that the host has not slept. The host keeps to that time until a new majority forms. A jump back now also drops the others' old answers.

## Test

`faults/commands/two-wrong-clocks-fire-timers-early`, and three more cases of `WrongClockTest.aHostAndAServerJumpTogether`.

## Cost

If a slow host and one slow server are mended while a third is down, the host keeps the old time until the other server is mended too.
