# Two seeds that read an agent too soon

Of seeds 301 to 20,000 on `4476797a`, 3640 and 10423 failed with "a call failed in a healed cluster: UNKNOWN_AGENT". A model traced both.

In each, an operator recalled a creation, which came back to its sender as it should, and the cluster rightly said that there was no such agent. The simulator's
operator creates such names again every five seconds, but the last audit, which reads every name, could start before that.

The simulator now waits until each name whose creation was recalled has had a turn, and fails a minute after healing if one has not. It first waited for every name, but another model showed that this could hide a creation that was lost or wrongly returned. No seed, fault or limit changed. With that, both seeds pass on the same commit.

Of seeds 301 to 8,000 on `498cae6c`, which lacks that wait, 4073 failed with the same words. It was not traced, and passes with the wait.
