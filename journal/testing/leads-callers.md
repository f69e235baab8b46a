# Leads in the clients and protocols

| Lead | Verdict | Evidence |
|---|---|---|
| `UpdateTable` loses its other changes. | [Fixed](../bugs/bug-update-table-is-left-half-made.md). | |
| Our own drop ignores deletion protection. | [Fixed](../bugs/bug-native-drop-ignores-deletion-protection.md). | |
| One large item fails a filtered `Scan`. | [Fixed](../bugs/bug-long-filter-fails-a-scan.md). | |
| An embedded time keeps its zone. | Fixed already. | `TestAnEmbeddedTimeIsStoredAsAnyOtherTime` |
| A version of 0 revives a record in a transaction or `WriteAll`. | Fixed already: the option itself refuses it. | `TestNoWriteRestsOnTheVersionOfARowThatHasNone` |
| A transaction's reply of just about 4 MiB fails in gRPC's library. | Not real. It is refused before its commit, or arrives whole. | `TestEveryProtocolTellsWhatBecameOfLargeWrites`, in steps of 200 bytes across the limit |
| A DynamoDB transaction that only checks gets another answer under its token. | Not real for a key that may write. | `TestTheGoSDK` |
| A reader's check uses up a writer's `ClientRequestToken`. | Not for a key that only reads. Open for one that may write to another table: the writer is refused, and nothing is written. To mix the key into the id would have a transaction made twice if its retry came under a new key, or across the upgrade. | `TestTheGoSDK`, with an expected failure |
| Parity's "composite GSI (gsi2)" fails in some runs. | The suite's fault: it reads an index for which it has not waited, and DynamoDB promises no more than we do. | By reading [the earlier runs](../features/dynamodb.md#outside-suites) only |
| `project` of `a[0]` returns a number `a`. | [Fixed](../bugs/bug-projection-of-a-list-item.md). | |
| Python misreads a field named `$bytes`. | [Fixed](../bugs/bug-python-takes-a-record-for-bytes.md). | |
| Go's `RetryOf` is refused for an id of the last release's client. | [Fixed](../bugs/bug-retry-has-another-form.md) once the cluster is at format 5. | `TestTheTriesOfOneCallMayHaveEitherFormOfItsCondition`, and not with that client |
| Looking back gives up when the lag is unknown or over 2 s. | Meant: the reply reports that lag, and P5 then promises no more. | By reading only |
| Python's warning of an inexact count shows once in a process. | So it does, as any warning under Python's default filter. Not changed. | By reading only |
| A retried `BatchWriteItem` reports a completed write as unprocessed. | Not real: a retry is in doubt from its start, so a refusal that no shard has logged becomes `outcome_unknown`, which fails the whole call. | By reading only |
