# The bench's added server was only a spare

`add_server` said that the new server takes its share. It went through the code that replaces a lost server, which adds a spare, so nothing moved and every
bound held. It showed when the bench began to print the turns that each server has led: after four servers became eight, only the first four were listed.

The event now orders the share too.
