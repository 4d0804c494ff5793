# State lost the getters that its class is read from

**Found by** a model, storing the same classes with 0.4.0 and with this code.

**How it showed.** A class that keeps 230 V in an ignored field, and is read by a delegating creator or an any-setter, came back as 0 V with no error. State whose
type name comes from a getter (`EXISTING_PROPERTY`), or whose builder or deserializer takes a getter's value, was refused. 0.4.0 stored them all.

**Cause.** A getter with no field and no setter was taken for one that nothing reads.

**Fix.** State keeps the getters of a class that declares its own way of being read. Beside a `transient` field they need an annotation.

**Left.** A reader or type name that is declared on the field that holds the value is not seen. The write is refused unless the value is in an ignored field. `@JsonProperty` on the getter mends both.

**Test.** `OwnReadersTest`.
