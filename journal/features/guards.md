# One guard for each request

## The problem

Outside tests of 0.2.0 found eight ways in which a key did more than it was granted. Five were a new call or option that had missed a
check of the older ones: a scan's `follow`, a change's `follower`, a dry run's rate, audit and memory. The rights were decided in
three places: each method, `CheckNative`, and `ExportOf`. Nothing asked the author of a new field anything.

## The options

| Option | Verdict |
|---|---|
| Mend each call | It leaves the cause. |
| Options in the `.proto` files, read by reflection | The declaration is beside its field. But some depend on a value or on the catalog (a cursor that is in a snapshot, a table that a follower restores), and every get would pay for reflection. Not built. |
| An interceptor of gRPC | HTTP, DynamoDB's protocol and the native one call the methods directly. Not built. |
| **A table in Go, by the request's type** | Chosen. A call without options costs one lookup in a map. It was not timed alone. |

`auth/guards.go` names every field of every request, either as plain or with what more it takes. `Server.letIn` and `CheckNative` take the rights,
the rate, the working memory and the record of exports from it.

## What holds it

- `TestEveryRequestAndEachOfItsFieldsHasAGuard` walks the services and the native protocol's operations.
- `TestEveryMethodKeepsToTheRightsAndTheRateOfItsGuard` calls every method on real nodes with five kinds of key, so a method that skips its guard shows.

Filling in the table showed one more gap: `replicas verify --trust`, which rebuilds a shard from one replica, was not audited. It is now.

## What it does not do

- It names the fields of a request, and not those of the messages within it.
- A change's entry in the audit log is still written by its method, which alone knows what to leave out. The table only says that there is one.
- The native protocol's rate goes by `Request.Calls`, since it divides a page among its shards.
- It does not see the scans that a node makes for a call. [A large count](../bugs/bug-count-scans-for-a-no-scans-key.md) asks for that right by itself.
