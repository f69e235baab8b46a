# Where the documents of 0.1.0 contradicted the requirements, or each other

The reader who listed the promises found 21 such places.

| What differed | What we did |
|---|---|
| An outdated lookup and a kept reservation were listed as bugs. | Both were false alarms of the simulation, and are gone from the list. |
| The README left out that Quillmart's scale is unmet, and that large entries break the 2 s. | It says both under "Known issues". |
| A token holds for one page, though a session promised "every query". A query may also be `unavailable`. | The session's comment now says so. The product is unchanged, and the walk is a known issue. |
| The lag may be `null`. | P5 now says so. An index shard that has not heard from a source has no true number to give. |
| Values are spread only within a limit. | The guide to modelling links the limit, which stays. |
| Old disks lose nothing, and yet old snapshots of a majority do. | The promises name the exception, and say again that any other break is a bug. |
| "A spread is for good." | The two comments were out of date. |
| A scan has each record that exists, or only each that stays as it is. | The first holds for a table, and the second for an index. The guide says both. |
| Pages are short only at a limit of size. | Or of work. |
| No call fails during a split. | The promise stands. That calls fail on busy machines is a known issue. |
| A 503 means that nothing was written, but not in DynamoDB's protocol. | Each guide is right about its own protocol. Nothing changed. |
| A body has 4 MB, 4 MiB or 5 MiB. | 4 MiB, and 5 for a transaction. |
| `overloaded` means "try again", which cannot help a batch of over 3 MiB. | The guide says to ask for those gets in another batch. |
| Three rules for the tokens of another table stood apart. | They stand together under "Dropping". |
| A reboot beside a dead node "needs nothing". | It needs ten seconds since the death, and the catalog. |
| Reads and writes go on without the catalog. | The glossary and the list of promises link the exceptions. |
| After a power cut "nothing else is needed". | Unless a machine stays dark or is damaged. |
| The cluster keeps only a hash of a key, but a disk and an id gave the secret. | The product was mended for new keys. |
| In overload builds wait, or go on slowly. | They slow down. |
| All tests of Parity pass, and one fails in some runs. | See the leads on callers. |
| A planned stop is safe beside a death, but not among three nodes. | The guide has the condition. The changelog of 0.1.0 now has it too. |
