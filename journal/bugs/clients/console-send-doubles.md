# The console said that sending again could not double, and it did

**Found by.** A model, as tester of the console, in Chromium.

**How it showed.** A send had no answer, and its dialog was closed. The same message, sent again as advised, was applied twice.

**Cause.** The lane and the number lived in one dialog.

**Fix.** The number is put into the browser's storage before the message leaves. Each Send opens the lane, which fences earlier attempts. If the number in doubt is taken, it posts the present text under it: a duplicate ends the send, and other content goes out as a new message. So the advice also holds after a reload, in another tab, and after a rival's opening.

**Test.** `neverDoublesASendInDoubt`, in the tour that `ConsoleTest` runs in Chromium.

**Cost.** A message in doubt stays in the browser's storage until the next Send to that agent.
