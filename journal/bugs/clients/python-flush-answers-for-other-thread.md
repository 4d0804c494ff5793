# Python's flush gave one thread another's answer

**Found by** a model that tested 0.5.0.

**How it showed.** After an outage, the thread whose message was saved got a refusal, and the one whose message was refused got a success.

**Cause.** `flush()` raised a lane's refusal once, to whoever called. A source did the same with its dead letters.

**Fix.** A failure of unsettled mail is kept, and every flush that covers it raises it as in doubt, after the other lanes are settled. `flush(agent)` answers for one lane. Giving each thread its own answer was considered and dropped, since a pool may run a task's flush on another thread. A source's dead letters name their records, so they go to both the flushing thread and the sending one.

**Test.** `test_no_caller_of_flush_takes_the_fate_of_other_mail_for_its_own`, `test_a_thread_hears_of_its_dead_letters_though_another_has_flushed_them`, and the script.

**Cost.** After such a failure, a program must flush by agent or make a new sender.
