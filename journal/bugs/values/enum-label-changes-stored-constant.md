# A stored enum changed its meaning with its label

**Found by** a model that tested 0.5.0.

**How it showed.** A deploy swapped two labels, and a stored `OPEN` was read as `CLOSED`.

**Cause.** A constant was stored only as its `toString()`.

**Fix.** The JSON still has the label. After it comes a mark for each labelled constant in the value: a hash of the enum, the label and the name, spelt in spaces and tabs (`EnumMarks`). A reader takes the constant whose mark is there. Without a mark it takes a label or a name, and refuses a text that fits two constants.

Writing names was the first plan, and was dropped. `Payload.of` is static and knows no level, so a new client could not have talked to old hosts, nor an old client have read state. HTTP readers and forwarded commands would have changed, and a repeat across the upgrade would have had other content. Spacing, which getters' marks already use, changes none of those.

Data that 0.5.0 wrote has no marks, and nothing records which labels its jar had. It is safe once its agent has written it again.

**Test.** `EnumLabelsTest`, and the script.

**Cost.** 64 bytes in a value for each distinct constant whose label is not its name. Other values are unchanged.
