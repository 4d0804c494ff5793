# The console rounded decimals

**Found by.** A model, as tester of the console, in Chromium.

**How it showed.** 99999999999999.99 showed as 99999999999999.98, 19.90 as 19.9, and 1e400 as null.

**Cause.** Only large whole numbers kept their text.

**Fix.** Every number that a double would respell keeps its text, in every answer but the status. That needs `JSON.rawJSON`, as before.

**Test.** `showsNumbersAsTheyAreStored`, in the tour.

**Cost.** None known.
