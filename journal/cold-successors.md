# Cold successors

A planned handover to a server that has never led a depot holds mail up, since that server has yet to compile a leader's code.
`experiments/handover/run` times such handovers on one machine.
