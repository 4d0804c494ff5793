# A hold hung after its client was closed

**Found by.** A model tester of 0.7.0.

**How it showed.** The futures of `hold`, `holds` and `releaseHold` never completed.

**Cause.** They polled by a timer, on a thread that the closing stops.

**Fix.** They use `Calls.sleep`, which ends at the closing too.

**Test.** `faults/clients/hold-hangs-after-close`.

**Cost.** None.
