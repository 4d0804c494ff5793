# Each patch parsed its whole value

**Found by** a model that tested the fixes.

**How it showed.** A turn with many patches to 1 MiB of blanks took 230 ms on 0.5.0, and now outlasted the handler's limit.

**Cause.** Raw state that could pass for JSON had just got a mark, and each patch parsed the value to see whether it needed one.

**Fix.** A value of over 1 KiB is marked if it begins as JSON text might.

**Test.** `RawValuesTest`, and the script.

**Cost.** 16 bytes on more values.
