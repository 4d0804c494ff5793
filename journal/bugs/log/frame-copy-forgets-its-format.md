# A copied frame was decoded in the newest format

**Found by** a model, fixing sources.

**How it showed.** As soon as a request had a component of level 7, a server that was forwarded one ended with "the record ends early". No release had such a component.

**Cause.** `FrameCopy` checked a frame in the format in which it came, and later decoded it in the newest. The simulator encodes such frames anew, and so missed it.

**Fix.** The copy keeps its format.

**Test.** `EnvelopeBytesTest.aCopyIsDecoded…`, and `ApiTest.aSourceCreates…`, which showed it.

**Cost.** None.
