# Long JSON keys ended servers

**Found by** a model that tested 0.5.0.

**How it showed.** 32 valid messages, each with 80 keys of 49,000 characters, ended a server.

**Cause.** Jackson's factory keeps thousands of the keys that it has parsed. Hosts had the same fault when they read such mail.

**Fix.** A document of over 1 KiB is parsed with a table of its own (`ForgetfulFactory`). Switching the table off would have made the parser count characters, where getters' marks need bytes.

**Test.** `LongKeysTest`, in a small heap for both readers, and the script.

**Cost.** The keys of a larger value are decoded at each read.
