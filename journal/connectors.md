# Connectors that never repeat a command

**Problem.** A breaker that stores no ids must get each command at most once, and client libraries retry without saying so. Against a mock that never replied, one j2mod 3.2.1 `writeCoil` call sent five writes, also with `setRetries(0)`.

**What the sources show.**

| Library | Repeats or late sends | Answer |
|---|---|---|
| digitalpetri modbus-tcp 2.1.4 | It never repeats a request. But `NettyTcpClientTransport.send` waits for the channel, which reconnects by itself, and the request's timeout does not cancel that wait. A write can leave after its caller has given up. | One connection for each command: connect, write, close. |
| JDK 25 `HttpClient` | `MultiExchange` retries a failed connect, a request that the peer calls unprocessed, and a request on a closed connection. It spares a POST from the last, unless `jdk.httpclient.enableAllMethodRetry` is set. | HTTP/1.1, no redirects, and a body that can be subscribed to once. The test runs with that property set. |

**Refused or unknown.** An unknown outcome costs an operator's time, so it should be rare, but a false "refused" is worse. A failed connect is a refusal, since nothing was sent. A kept-alive connection that the other end has closed looks just like a lost reply, so at-most-once commands never reuse one. That costs a handshake for each command, which breakers can afford. Modbus exception 4 (device failure), HTTP 5xx and redirects are unknown.

For an endpoint that stores ids, a 401 or 404 is retried and not refused: an earlier attempt may have acted, and the answer may be a proxy's.

**The default.** A webhook is taken to store no ids unless its configuration says so. Wrongly assuming that it does trips a breaker twice; the opposite mistake only gives an unknown outcome.

**Evidence.** `ModbusTcpTest` runs pymodbus, which acts and then withholds the reply, cuts the connection, or reports a failure. `WebhookTest` does the like with an HTTP server. Each counts one write at the device.
