# A cancelled DynamoDB transaction was made by its copy

**Who found it.** The fix of [a delete that was sent twice](bug-resent-delete-takes-a-later-item.md).

**How it showed.** A load balancer sent a first try twice. One copy was cancelled, and the other was made once the condition held.

**Cause.** A first try's cancellation was not kept, since its id is a token that the application may use again.

**Fix.** It is now kept under the token together with the SDK's invocation id, so only copies of that try find it. It keeps 1 KiB
of items. A copy that would lack some gets a 503, on which the SDK's next try is judged anew. A cancellation now costs a commit,
and each part of an SDK's transaction one more lookup. A caller who sends no invocation id is served as before.

**Test.** `TestALateCopyOfACancelledStampedTransactionIsNotMade`, which was an expected failure.
