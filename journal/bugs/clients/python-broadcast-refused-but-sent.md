# Python called a saved broadcast refused

**Found by** a model that tested 0.5.0.

**How it showed.** An outage during `wait=True` raised `timeout` with no `in_doubt`, and all 300 agents handled the message.

**Cause.** The error of a status read passed for the broadcast's.

**Fix.** The wait goes on through timeouts. Any other error says that the broadcast is saved, and is in doubt.

**Test.** `test_a_saved_broadcast_is_awaited_through_an_outage_and_never_called_refused`, and the script.

**Cost.** None.
