# A Modbus unit that lost one answer was never asked again

**Found by.** A model, as tester of the fix for dead units.

**How it showed.** Six dead units were polled behind one gateway. A seventh lost one answer, and all its reads then expired unsent for 70 s.

**Cause.** Silent units took turns in the order of their requests. A request that expired in that line wasted its turn, and the next joined the end.

**Fix.** Of the silent units, the one that was really asked longest ago goes first.

**Test.** The script of this name, which failed for the tester.

**Cost.** None.
