# Small ways in which the console misled

- **Found by:** a model tester of 0.5.0.
- **Showed as:** a rejected message seemed to wait; an unsent one got two verdicts; notes of broken feeds overwrote each other; a backup alert linked to an agent; cut history named no way to the rest; times had no zone; a used link shut out a signed-in browser; a long name hid other columns.
- **Cause:** each view lacked that case.
- **Fix:** each has it now, and only the kinds of alert that name agents link to one.
- **Tests:** a step for each in the tour that `ConsoleTest` runs. Four of them alter answers in the browser.
- **Cost:** none.
