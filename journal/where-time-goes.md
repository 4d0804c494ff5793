# Where the grid's time goes

## The question that needs many machines

In [its first run](grid-0.7.0.md) the grid's calm p99.9 was 858 ms, over a floor of 187. That run could not say in which stage the slowest messages wait, or what their machines were doing.
A twentieth of the grid holds every bound, and one machine carries a sixth of its rate, so only the whole grid on 301 machines has this tail.
