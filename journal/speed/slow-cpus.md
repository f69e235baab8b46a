# A CPU that is slow for seconds

**The problem.** The first run of ten minutes (4f2335ca, 130,000 operations a second, three nodes of seven CPUs) refused 15% of the writes, from its first second to its last. No answer was wrong, and the audit passed.
But one node's CPUs were 22% idle, and the host reported no stolen time. The few seconds without a refusal had lookups at 1.4 ms and sign-ups at 17.

**What we saw.** A loop worked for 60 to 70% of each second. Now and then one of them went to 90 or 95% for two or three seconds, and it was a different one each time.
In those seconds *every* function on that CPU took 1.5 times as long, in the kernel too. So it had no more work: its virtual CPU was slower. We take it that the host had put it on one core with another busy one.
The generator's own cost shows the same. With equal code and traffic it took 42 µs an operation in one run, and 67 in another a minute earlier.

A lane can refuse only its own leaders' writes, which are a small part of its work. So a slow one refuses nearly all of them. Among eighteen lanes, some always are slow.

**What we did.** Each loop had a fixed part of the node's CPUs. Now some parts stay vacant, one for every four loops if there are CPUs for that. The fullest loop moves to one of those when its load passes 0.85, at most ten times a second (`affinity/places.go`).
[Longer cycles](collections.md#letting-the-loops-keep-up) help a full loop too.

Both were switched on and off every 2 s, in runs of 80 s on 32 cores (1bbd12ec). The host withheld 3 to 7% of the CPU, and at 150,000 the generator itself fell behind. These are thousands of refusals in 20 s.

| Offered | Neither | Moves | Longer cycles | Both | 4f2335ca, in a run of its own |
|--:|--:|--:|--:|--:|--:|
| 130,000 | 83 | 103 | 51 | 39 | |
| 150,000 | 180 | 168 | 304 | 253 | 380 |

That shows little. Nor did four runs of one node with a spinning program on a loop's CPU, whose results followed the machine's speed and not the version.

A later run of 160 s at 130,000, on a quieter host, had no refusal with moves or without (1c4fa56b). The median second's p99 of a login was 2.3 and 2.7 ms without them, and 2.7 and 2.4 with.
