# A seed that failed by a late give-up

**Who found it.** Seed 11001341 of the simulation, at 9da4970ae: "a put failed while [m0 m1 m2] were connected", since a unique index had "yet to catch up with every shard of its table".

**What happened.** One of four machines was lost for good, the link between the catalog's other two broke, and the lost one was given up. The schedule allows 4 s from then on, and then wants every try answered.
But the two first needed a detour (1.9 s), and then had to meet each other's challenges beside a dead partner (2 s). So the catalog took the give-up only after 3.5 s, and had by then begun to replace the lost replicas.

A shard of the index had four voters when it heard of it. Three are a smaller majority, so they recovered, each under a new incarnation. With the give-up that makes two changes in the crash vector,
after which a unique index grants no claim until it has caught up. Two puts came within 0.3 s of its leader's election. They got `unavailable`, which the real clients retry. Nothing was lost or wrong.

**Why the product stays as it is.** A crash vector does not say why a replica has recovered. To tell this from a reboot would be a new safety rule, for a wait of a few round trips after an operator's command.
We first guessed that the new, empty replica had been counted. The vectors showed otherwise.

**The change.** The schedule's allowance was meant to follow the give-up, which mostly takes effect at once. It now excuses that one refusal for 2 s after the catalog has answered the give-up (`metGiveUp`).
No schedule's events change, and the seed passes.
