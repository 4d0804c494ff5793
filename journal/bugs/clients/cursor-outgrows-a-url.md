# A feed's cursor could outgrow a URL

**Found by** a model, from a cursor's length with 200 homes.

**How it showed.** A cursor has about 12 characters for each home and restore. With 200 homes it would pass the 32 KiB of a request's head after about twelve
restores, and a proxy's usual 8 KiB after three. An HTTP reader could then not go on.

**Fix.** `POST /v1/feeds/FEED` takes the cursor in its body, and the Python client uses that for a long one.
Keeping only the last few restores in a cursor was considered. A reader from before those could then no longer be told exactly which of its records were undone.

**Test.** `ApiTest.aCursorThatIsTooLongForAUrlGoesInTheBody`, and one of the Python client's.
