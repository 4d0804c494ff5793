# The console took another browser's message for its own

**Found by.** A model tester of 0.7.0.

**How it showed.** One browser's send was lost on its way, and another with the same credentials sent the same content. The first one's repeat heard "Saved earlier", and the agent had one message of two. Apart from that, Enter in a finished dialog sent again, and called the last message one in doubt.

**Cause.** All of a caller's browsers shared one lane, so a number in doubt could go to another's message. A form with no button is still submitted by Enter.

**Fix.** Each browser has its own lane. A send that 0.7.0 left in doubt is still repeated in the old one. A finished dialog does nothing more.

**Test.** `neverTakesAnotherBrowsersMessageForItsOwn` and `sendsNothingMoreFromAFinishedDialog` in the console's `test/tour.ts`.

**Cost.** The sender is now `@NAME/console/ID`, and an agent keeps a lane for each browser that has written to it.
