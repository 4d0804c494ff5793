# A client that was renamed during the upgrade doubled records

A bridge's sources begin with its client's name, and 0.6.0 did not note that name with its progress. A new bridge under another name
sent the records behind a held offset again: 101 records took effect 201 times.

The agents' marks could hint at the old name, but another client may rightly feed the same topic to the same agent. So the operator declares it.
A bridge that goes on from progress without a name refuses to start until it is given `--source-prefix`.
