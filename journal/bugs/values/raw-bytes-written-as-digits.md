# Raw bytes reached a register as another number

**Found by.** A model, as tester of open leads.

**How it showed.** The bytes 0x31 0x32 wrote 12, and were confirmed.

**Cause.** The payload was read as text whatever its kind.

**Fix.** Raw bytes are refused, for coils, registers and the count of a read.

**Test.** `ModbusAnswersTest.rawBytesAreNeverReadAsDigits`.

**Cost.** None.
