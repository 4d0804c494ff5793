# Python called saved mail refused

**Found by** a model that tested 0.5.0.

**How it showed.** A full mailbox took 100 of 250 messages, and the repeat was refused as a whole. The error said that none was saved.

**Cause.** Only the last answer was counted.

**Fix.** The sender counts what each answer says was saved. It came with [the fix for interrupts](python-interrupt-loses-a-message.md).

**Test.** `test_what_an_overloaded_mailbox_took_counts_as_saved`, and the script.

**Cost.** None.
