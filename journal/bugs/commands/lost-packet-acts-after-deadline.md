# A command that was given up acted 50 s later

**Found by.** A model, as tester of devices.

**How it showed.** A line lost its packets just after the handshake. The command ended unknown at 5 s and was resolved as not acted. The kernel then delivered it at about 53 s, so the breaker acted twice, on Modbus and on a webhook.

**Cause.** The connectors closed a socket in the ordinary way, after which the kernel goes on resending what it holds, even when the process has gone.

**Fix.** Both set `SO_LINGER` to 0 before they connect, so any close discards what is unsent, and a kill does too. An attempt ends only after its socket is closed. Only an answer that shows the request to have arrived switches back to an ordinary close, so that gateways log no resets for good requests. The JDK's HTTP client cannot abort, so the webhook now uses Netty's codec (`HttpPost`). `ModbusLine` uses a plain socket, since the library's transport reconnects by itself. Bytes that have left the machine cannot be called back: that outcome stays unknown.

**Test.** `aRequestThatIsGivenUpIsAborted`, in `ModbusAnswersTest` and `WebhookBytesTest`.

**Cost.** Reads, and commands with ids and no deadline, no longer share kept connections: each pays a handshake, and one host can make about 450 a second to one address before its ports run out. That figure is worked out from Linux's defaults, not measured. The JVM's proxy properties no longer apply to webhooks.
