"""Ports for servers that have yet to bind them."""

import random
import socket

# The range of Hopmail's own Ports. It lies below the ephemeral ports, which any outgoing connection may take.
FIRST, LAST = 10_000, 16_384
reserved = []


def free_port():
    """An even port that is free, as is the next. Like Hopmail, it holds their UDP twins, so that no other script or test picks them."""
    while True:
        port = random.SystemRandom().randrange(FIRST, LAST, 2)
        try:
            for each in (port, port + 1):
                reserved.append(socket.socket(type=socket.SOCK_DGRAM))
                reserved[-1].bind(("127.0.0.1", each))
                socket.create_server(("", each)).close()
            return port
        except OSError:
            pass
