# Bug 24: two releases that cannot read each other had one format number

**How it showed.** A node that was upgraded from 7519856 panicked at each start. A new node was let into the older cluster, and its first commands killed the
nodes that served (`earlier_release_has_the_same_format_and_crashes`).

**Cause.** Commands and state had changed many times, and nobody had raised the format in `meta/version`. No test noticed.

**Fix.** The format is 3, and nothing reads 2. A directory of format 2 is refused before anything in it is repaired or opened. A blank node compares formats before it
asks to join, and founders with none in common begin no cluster. Each message names the way over, which is in docs/operating.md.

**Tests.** `TestMessagesChangeOnlyWithTheFormat` compares every message with a list that is kept for the format.
`TestADirectoryOfFormat2IsRefusedAndLeftAsItIs` and `TestANodeKeepsAwayFromAReleaseWithNoFormatInCommon`. The way over, and the refusals in both directions,
were run by hand against a build of 9fffcf1.

**Cost.** No upgrade in place from format 2: writes stop for an export and an import, and versions, tokens and API keys do not carry over.
