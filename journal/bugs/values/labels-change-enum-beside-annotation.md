# A changed label still changed a stored constant beside some annotations

**Found by** a model, as tester.

**How it showed.** A deploy swapped two labels, and `OPEN` read as `CLOSED`. The enum had `@JsonKey`, or it or its field had a `@JsonSerialize` for something else, or its converter took a `JsonNode`.

**Cause.** Any such annotation was taken to choose the form of the constant, wherever that stood. A converter got the marks only for a `String`.

**Fix.** The form is judged for each place: a value, a key or a container's content. A converter's input is read as JSON first, [unless it is an enum](enum-converter-overflows-stack.md).

**Test.** `EnumLabelsTest.anAnnotationThatDoesNotChooseTheForm…`, and `labels-change-enum-beside-annotation`.

**Cost.** Such values gain marks. An interface's reader [still goes by the label](labels-change-enum-behind-interface.md).
