# A founder whose disk failed kept its depot from forming

**Found by** reading 0.6.0.

**How it showed.** An added server's depot never formed while one founder ran with a failing disk.

**Cause.** The roster replaced only a founder that was silent.

**Fix.** One that has reported a failing disk for as long is replaced too.

**Test.** `LostFounderTest.aFounderWhoseDiskFailsIsReplacedToo`.

**Cost.** None.
