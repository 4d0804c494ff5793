# Bugs: clients

The Java and Python clients, the HTTP API, the command line and the console. [The index](../README.md) lists the other folders.

- [A Python call waited out a frozen server](python-call-waits-out-frozen-server.md)
- [A broadcast to a mistyped host or type was done](broadcast-to-mistyped-host-is-done.md)
- [A caller that pipelined over 1 MiB was told that it had hung up](pipelined-large-message-refuses-opening.md)
- [A client gave up on a balancer](balancer-of-mostly-dead-servers.md)
- [A client of a large cluster ran out of open files](client-keeps-every-socket.md)
- [A client's frame could decode to millions of objects](clients-frame-decodes-to-millions-of-objects.md)
- [A closed Java sender forgot a lane's numbers](closed-java-sender-forgets-its-numbers.md)
- [A feed's cursor could outgrow a URL](cursor-outgrows-a-url.md)
- [A file in Latin-1 got no cause](file-in-latin-1-gets-no-cause.md)
- [A forgotten lane took a repeat for new](forgotten-lane-takes-repeat-for-new.md)
- [A hold hung after its client was closed](hold-hangs-after-close.md)
- [A huge message wedged a Python sender](huge-message-wedges-python-sender.md)
- [A quick election stranded calls](quick-election-strands-calls.md)
- [A read of a feed hung after its client was closed](feed-read-hangs-after-close.md)
- [A refused upload saw a closed connection](refused-upload-sees-a-closed-connection.md)
- [A repeated move was answered with a conflict](repeated-move-answered-conflict.md)
- [A slow leader sent a client's calls to its followers](slow-leader-sends-client-to-followers.md)
- [An HTTP opening that had timed out fenced a later one](frozen-gateway-fences-later-lane.md)
- [An order that the gateway refused could still act](gateway-refusal-is-not-counted.md)
- [Ctrl-C made the Python sender skip a message](python-interrupt-loses-a-message.md)
- [Dead links and misleading notes in the console](console-small-faults.md)
- [One agent stalled all of `send_many`](send-many-stalls-on-one-agent.md)
- [Python called a saved broadcast refused](python-broadcast-refused-but-sent.md)
- [Python called saved mail refused](python-refuses-mail-that-is-saved.md)
- [Python's `close` returned though unsettled mail had failed](python-close-hides-failed-mail.md)
- [Python's flush gave one thread another's answer](python-flush-answers-for-other-thread.md)
- [Small ways in which the console misled](console-misleads.md)
- [The CLI exited with 0 when its output was lost](cli-exits-0-when-output-is-lost.md)
- [The Python client could not repeat a broadcast's stop](python-cannot-repeat-a-stop.md)
- [The Python client rounded long decimals](python-rounds-decimals.md)
- [The Python sender forgot that a message might have been saved](python-sender-forgets-doubt.md)
- [The console doubled a send that waited for its lane](console-doubles-send-in-outage.md)
- [The console forgot sends in doubt](console-forgets-sends-in-doubt.md)
- [The console rounded decimals](console-rounds-decimals.md)
- [The console said that sending again could not double, and it did](console-send-doubles.md)
- [The console showed old or unknown figures as current](console-stale-figures.md)
- [The test kit's `crashMidHop` could kill nothing](crash-mid-hop-kills-nothing.md)
- [`hopmail send` garbled one message and refused another](send-garbles-or-refuses-arguments.md)
- [`why` and `history` left records out without saying so](why-is-silently-incomplete.md)
- [Java gave up on a balancer that passed on refusals](balancer-passes-on-refusals.md)
- [The console said too little of approvals, stops and slips](console-explains-too-little.md)
- [Python waited out a frozen server behind a balancer](python-waits-out-frozen-server-behind-balancer.md)
- [Two slips got misleading errors](slips-get-misleading-errors.md)
