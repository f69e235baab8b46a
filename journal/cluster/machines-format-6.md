# On machines again, with fewer packets

## The questions, written before the machines were started

1. **Do four times the machines now carry 3.2 times the rate?** [Last time](scale.md#four-times-the-machines-gave-less-than-twice-the-rate-e3ed5043) it was twice. One machine has counted fewer packets since,
   but it cannot say what they cost on a network, nor whether leaders stay put when hosts take CPU from single nodes.
2. **Does a load by sorted tables grow with the cluster?** A run on a billion records must load in about twenty minutes. On one machine all nodes share one disk.

The smallest cluster for both is the last one's, so that the figures can be compared: 24 servers of eight cores, of which six are used first. The generators get three cores each, since one tunnel thread limits them.
The worst hour on one machine still misses its goal during the cut, so no fault is tried here. The limit is 120 core-hours.
