# Ctrl-C made the Python sender skip a message

**Found by** a model that tested 0.5.0.

**How it showed.** After an interrupt and a `flush()`, the rest of a call went out under shifted numbers.

**Cause.** An acknowledgment dropped the message and raised the next number in two steps.

**Fix.** A call's messages keep their places, and one counter says how many are saved. The same counter now notes a batch that was saved in part before its repeat was refused. Also from the tester's leads: a `traceparent` with a line feed is refused before it can jam a lane, and a wait at a feed's end fixes its cursor first.

**Test.** `test_an_interrupt_at_any_line_leaves_each_message_its_number`, `test_what_an_overloaded_mailbox_took_counts_as_saved`, `test_a_wait_at_the_end_of_a_feed_is_repeated_from_the_same_place`, and the script.

**Cost.** None.
