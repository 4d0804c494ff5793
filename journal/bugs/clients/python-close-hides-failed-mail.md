# Python's `close` returned though unsettled mail had failed

**Found by** a model, testing the fixes of the Python client, which caused it.

**How it showed.** Mail to one agent failed while another's was still unsettled. `close` raised `Unsettled`, and the next `close` returned.

**Cause.** It passed over each failed lane as if its caller had heard.

**Fix.** It passes over only those whose failure has been raised.

**Test.** `test_close_tells_of_a_failure_that_other_unsettled_mail_has_hidden`

**Cost.** None.
