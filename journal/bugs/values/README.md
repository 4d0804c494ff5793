# Bugs: values

Messages and state as JSON. [The index](../README.md) lists the other folders.

- [A Java caller's repeat across the upgrade was refused as other content](java-repeat-after-upgrade-is-called-reuse.md)
- [A Java caller's repeat after its own restart was refused as other content](repeat-after-restart-is-called-reuse.md)
- [A builder still invented false](builder-still-invents-false.md)
- [A builder that copies itself invented false](copying-builder-invents-false.md)
- [A cache that a lambda filled was left out in silence](cache-filled-by-lambda-is-dropped.md)
- [A cache that was filled through `get` was left out in silence](cache-of-groups-is-dropped.md)
- [A cached getter made a write quadratic](cached-getter-makes-write-quadratic.md)
- [A cached value was left out of a command in silence](command-loses-cached-getter.md)
- [A cached value was still left out of a command](cached-getter-still-dropped.md)
- [A changed label changes a constant behind an interface's reader](labels-change-enum-behind-interface.md)
- [A changed label still changed a stored constant beside some annotations](labels-change-enum-beside-annotation.md)
- [A class of another package was read as another](foreign-kind-misread.md)
- [A command could not be made a payload](command-cannot-be-made-a-payload.md)
- [A command that was given as a payload kept its tabs](payload-command-keeps-its-tabs.md)
- [A comparator behind a view was lost](wrapped-comparator-is-lost.md)
- [A constructor scaled an array again](constructor-scales-array-again.md)
- [A deep message made its receiver's diagnosis unreadable](deep-message-breaks-diagnosis.md)
- [A deploy missed a wait that began after its check](deploy-keeps-awaited-steps.md)
- [A field's converter was skipped for stored constants with labels](enum-converter-is-passed-over.md)
- [A generic command lost its cached value](generic-command-loses-cached-getter.md)
- [A getter hid a stored field](getter-hides-stored-field.md)
- [A getter of the clock hid a stored field](changing-getter-hides-stored-field.md)
- [A getter that read the clock failed a reply](changing-getter-fails-reply.md)
- [A getter's set failed a read by its order](set-getter-order-fails-read.md)
- [A labelled enum in a field with a format paused its agent](formatted-enum-field-pauses-agent.md)
- [A lazy token with a setter was stored](lazy-token-with-setter-is-stored.md)
- [A locale that was not installed changed what `send` saved](missing-locale-changes-mail.md)
- [A map behind a view lost its eviction](wrapped-map-loses-eviction.md)
- [A merge invented false, and an id of 0](merge-invents-false.md)
- [A message passed its sender's check and could not be read](ignored-field-pauses-receiver.md)
- [A message that was read as a map lacked its getters' values](message-as-map-loses-getter.md)
- [A nested class was read as another](nested-kind-misread.md)
- [A prefixed transient field was refused though it had `@JsonProperty`](advice-for-prefixed-field-fails.md)
- [A primitive that state lacked read as zero](state-primitive-reads-zero.md)
- [A queue lost its comparator, and a map its access order](container-loses-its-order.md)
- [A record with two parsers was saved and could never be read](record-with-two-parsers-is-unreadable.md)
- [A repeat across the upgrade was refused if a set's elements had an enum](set-keyed-by-id-is-called-reuse.md)
- [A repeat across the upgrade was refused if a set's keys hashed by a number](set-keyed-by-int-is-called-reuse.md)
- [A second run saw what the first had changed](rerun-sees-changed-payload.md)
- [A secret that came from another object's field was sent](secret-from-other-object-is-sent.md)
- [A secret that was loaded under a lock was sent](locked-transient-secret-is-sent.md)
- [A set that a constructor sorted was refused](set-sorted-in-constructor-is-refused.md)
- [A set whose keys kept their hash in a field was not sorted](kept-hash-is-called-reuse.md)
- [A stored enum changed its meaning with its label](enum-label-changes-stored-constant.md)
- [A timer's value changed after it was set](timer-value-changes-after-set.md)
- [A token that its getter made was stored](lazy-transient-secret-is-stored.md)
- [A transient field made a repeat other content](transient-field-changes-a-repeat.md)
- [A transient field with a getter was stored](transient-field-is-stored.md)
- [A transient field with a prefix was written through its getter](prefixed-transient-is-stored.md)
- [A transient field with a setter was stored and shown](transient-with-setter-is-stored.md)
- [A transient link to a parent ended hosts](transient-back-reference-ends-host.md)
- [A transient password with an initialiser was stored](initialised-transient-secret-is-stored.md)
- [A transient secret was taken for a cache](transient-supplier-secret-is-sent.md)
- [A transient value was sent if its getter added to anything of its type](transient-sum-is-sent.md)
- [A value 500 levels deep could not be read from outside](deep-state-cannot-be-read.md)
- [A view of a bounded map could not be sent](view-of-bounded-map-pauses-agent.md)
- [A write ran a map's own eviction, and broke a loop over it](write-probes-users-map.md)
- [A write-only secret with a prefix was stored and sent](write-only-secret-is-sent.md)
- [A zero from a delegating creator counted as missing](delegating-creator-zero-is-missing.md)
- [An Open was read as a Close inside a generic type](generic-kind-misread.md)
- [An abandoned run changed its message](abandoned-turn-changes-message.md)
- [An empty set was written and could not be read](empty-enum-set-unreadable.md)
- [An enum could not be read on a host with another locale](enum-is-unreadable-in-another-locale.md)
- [An enum that gained labels took another enum's mark](new-labels-take-another-enums-mark.md)
- [An enum took the mark of another with the same simple name](namesake-enum-changes-constant.md)
- [An enum with a converter from itself overflowed the stack](enum-converter-overflows-stack.md)
- [An enum with a creator changed its meaning when it first got labels](first-labels-change-enum-with-creator.md)
- [An enum with a deserializer changed its meaning with its labels](labels-change-enum-with-deserializer.md)
- [An ignored getter no longer hid its field](ignored-getter-now-leaks-field.md)
- [An ignored helper dropped a field](ignored-helper-drops-field.md)
- [An ignored primitive was required](ignored-primitive-is-required.md)
- [An interface's own reader lost `@JsonMerge` and `@JsonUnwrapped`](interface-reader-loses-merge.md)
- [Classes that 0.3.0 stored were refused](inner-class-is-refused.md)
- [Each patch parsed its whole value](each-patch-parses-the-whole-value.md)
- [HTTP and the command line turned -0.0 into 0.0](negative-zero-changed.md)
- [Raw bytes reached a register as another number](raw-bytes-written-as-digits.md)
- [Raw state was read as a number](python-reads-raw-state-as-number.md)
- [Reading a message threw the refusal to write an unclear getter](unclear-getter-fails-read.md)
- [Some caches were left out of a command](memoized-getter-is-dropped.md)
- [Some enums still changed their meaning with their labels](enum-with-creator-changes-constant.md)
- [Some kinds of field converted silently](lenient-message-fields.md)
- [Sorting refused, stalled or reordered sets](sorting-breaks-sets.md)
- [State lost a getter's value that its holder's reader took](holders-reader-loses-getter.md)
- [State lost the getters that its class is read from](state-loses-what-its-reader-takes.md)
- [The Java client kept its caller's array](java-send-keeps-callers-bytes.md)
- [The command line advised a new number for a repeat](cli-repeat-with-other-key-order.md)
- [The command line showed a raw reply as a number if its bytes spelt one](cli-shows-raw-reply-as-number.md)
- [The command line showed raw bytes as a number](cli-shows-raw-bytes-as-number.md)
- [The manual left out a step for agents on the class path](class-path-agent-cannot-be-created.md)
- [The manual's way to change a message paused agents at a rollback](advised-changes-break-rollback.md)
- [A deploy dropped a step that a late host could still wait for](deploy-misses-host-with-older-code.md)
- [A deploy dropped a step whose name the code puts together](deploy-misses-step-whose-name-is-made.md)
- [A deploy dropped a step whose name came as another step's context](deploy-misses-step-named-by-a-context.md)
