# A client's frame could decode to millions of objects

**Found by.** A model, by reading.

**How it showed.** In the simulator, a home decoded and answered a feed's read with a million forks. It was not run on real servers.

**Cause.** A frame was limited only in bytes, and three bytes can become an object of 32.

**Fix.** All lists and maps in one frame of a client may have 131,072 items together. The decoder checks each count before it allocates, and a frame with more ends its link. Hosts' frames are still limited only in bytes.

**Test.** `ClientLimitsTest.aFrameThatWouldDecodeToMillionsOfObjectsIsRefused`.

**Cost.** A subtraction for each list that is decoded. Not measured.
