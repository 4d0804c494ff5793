# A write-only secret with a prefix was stored and sent

**Found by** a model, as tester of [the fix that caused it](advice-for-prefixed-field-fails.md).

**How it showed.** `@JsonProperty(access = WRITE_ONLY) transient String mPassword` was in state and in replies.

**Cause.** Any `@JsonProperty` on the field was taken for a wish to write it.

**Fix.** One that is write-only, or beside `@JsonIgnore`, is not.

**Test.** The script of this name, which failed without the fix.

**Cost.** None.
