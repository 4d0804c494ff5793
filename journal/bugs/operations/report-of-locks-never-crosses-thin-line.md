# A restored host on a thin line could never command again

**Found by** a model tester of 0.7.0.

**How it showed.** Its report of 600 commands was sent again and again over 64 kbit/s.

**Cause.** A host did not tell its caller that a long frame was crossing, so the call was hung up after 2 s. Its doubled patience was also reset with each try.

**Fix.** The caller hears of that progress, and neither dials again nor times out while it lasts. Its patience lasts across tries.

**Test.** The script.

**Cost.** A server that freezes in the middle of a long frame is left after 15 s, and not 2 s.
