# Late HTTP orders

A purge that a line held up acted after a later purge had been answered, and dropped three acknowledged messages
(`faults/mail/held-up-order-purges-later-mail`).

## Why guessing failed

A gateway used to learn the count of orders itself, and then asked whether its caller still waited. It watched for
[a hang-up](bugs/mail/frozen-gateway-purges-later-mail.md), then for [a freeze of its own](bugs/mail/unheard-hang-up-purges-later-mail.md), and then for
[pipelined requests](bugs/mail/pipelined-openings-are-refused.md). None of that can see a request that a line or a proxy delivers late. The server then sees just
what it would from a caller that has only now sent its order, so only the request can tell them apart.

## Options

| Option | Verdict |
|---|---|
| A deadline in the request | It rests on two clocks, and an order can still act after a later one within its deadline |
| An optional tag | The default would stay unsafe |
| A required tag with the count of orders | Chosen. It costs a read for each order, and every program that gives orders must change |

The tag also has a digest of the era and of its subject. Counts start again from a backup's, and one agent's count may be
ahead of another's, so a bare count could match by chance, even later.

## What did not follow the plain rule

- **Openings of lanes** get no token from the request's content. A sender that restarts sends the very same request, and
  the first answer would leave its old posts unfenced. Only an `Idempotency-Key` marks a repeat.
- **A move that the leader refuses by its map** was not counted, so a copy could act once the host was back in service. The
  gateway now has the refusal counted, with the verb `DECLINE`.
- **`trust-disk`** cannot use the count of a roster that may be stalled, so it [names a boot](bugs/log/late-word-trusts-later-boot.md).
- **Adding a server** was two orders, which one tag cannot cover. It is now one.
- **The console** uses the tag that it had read before the click. One fetched after the click could be held up too.

## Racing callers

Of the orders that name one tag, one is obeyed, and the rest must read again. `faults/operations/parallel-roster-orders` gives
70 at once, with servers 5 ms apart. These are single runs on three cores of a busy machine.

| Change | Slowest order, with its repeats |
|---|---|
| None | 235 s |
| Callers back off after a 412, a gateway shares its readings of the count, and asks for none before an order | 40 s |
| The roster's reads and stale orders also share a confirmation, and no longer wait for each other | 9 s |
