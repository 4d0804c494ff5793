# Each agent keeps each source's position

**Problem.** Bridges that sent a record and then acknowledged it applied 101,500 of 100,000 Kafka records after five kills, and 4,007 of 4,000 MQTT messages after ten.
A lane could not help, since its numbers are consecutive for each agent and an offset is not.

## Options

| Option | Why, or why not |
|---|---|
| A key for each record, kept for a while | Memory grows with the rate, and a late replay passes |
| One position for each source, in one log | Every record would pass that log, and one full mailbox would stop all |
| A lane with an epoch, which stores the offset | Each start and rebalance must open a lane to every agent |
| **The last position, in each agent** | No opening and no fencing. It costs up to 500 bytes for each pair, for ever |

## Choices

- **One batch at a time goes to each agent.** Order then needs no repair, and one call carries up to 256 records. That made a source 2.6 to 3.1 times as fast as a `Sender` to 1,000 agents. Only HTTP callers need `after`.
- **The era is checked where records enter**, since links join one era only. No depot stores it. Locked devices already keep a replay from acting twice.
- **The home creates the agent and forwards the batch**, so a client makes no second call. Grants are in the map. In certificates they could not have been taken back.
- **An unknown agent makes its records wait.** As a dead letter, a record could be reported by one bridge and then saved by another.
- **A restarted counter is told by content.** A window of 256 digests would cost 3 KB for each pair, and still miss a counter that was past 256. But a restart begins at the start, so the first 8 records are kept beside the latest 16, and one mismatch marks the source.
  Calling every uncompared record doubtful would have filled the dead letters with each ordinary replay.
- **A connector gets a source, and names the agent itself.** It has its own settings, so Hopmail needs none for that.
- **At least once is a source too**, numbered by the bridge's clock. A lane would have needed its own retries and creation.

## Rates

[The figures of 0.5.0](figures-0.5.0.md#sources-and-bridges) have them. Both bridges pass half of a pipelined `Sender`'s rate. Neither reaches a Java source's, since the broker shares their cores and each record's JSON is parsed again.
Plain mail runs none of this code. An agent has one more field, and one more byte in its image.

## Wrong guesses

- An MQTT client's receive maximum was to bound the bridge's memory. Debian 12's Mosquitto 2.0.11 sent 16,385 messages against a maximum of 8,192, the client hung up, and a backlog of 900,000 did not drain. The bridge now stops reading its socket.
- That fix then hung on a backlog of 80,000, which came ahead of the answer to the subscription. Records are now settled during that wait.
- Kafka's records do not say which topic of that name they are from, so the bridge asks for the topic's id after each poll that brings any.
