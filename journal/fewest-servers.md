# How few servers carry the fleet

## The question that needs many machines

Does `fleet.toml`, with 5,000 hosts and 400,000 messages a second, hold on 30 servers of 4 cores? If not, on how many? Each leader would have 2.2 times the messages that one has in the grid, but a sixth of the peers.
One machine of 32 cores carries 160,000 a second of such traffic, and its packets cost far less than those between machines.
