# Several messages with very many keys could fill a heap

**Found by.** A model, as tester of 0.5.0, gave the lead. `DecoderFuzzTest` showed it.

**How it showed.** Sixteen digests at once, each of JSON with 150,000 keys, ended a process with 128 MiB. A gateway digests each message that is sent as `base64` with a kind.

**Cause.** Sorting an object's keys takes many times their size, and only a body's own parsing took turns.

**Fix.** Values of over 128 KiB are made canonical one at a time in each process.

**Test.** `DecoderFuzzTest`. It also gives nine decoders 1,000 seeded, damaged inputs each, of up to 4 MiB, and those found nothing.

**Cost.** Threads that send large JSON messages wait for each other.
