# The benchmark went on sending by HTTP to a lost node

**Found by** us, as we [timed a failover](../recovery/failover-timeline.md). With `--http` or `--dynamodb`, `bench failover` drew any node for each call, so a third of them failed for as long as one of three was away.

**Cause.** The generator stood for a load balancer, but had no health checks.

**Fix.** It asks each node's `/readyz` four times a second, with a timeout of one, as we advise for load balancers, and draws among those that pass (`bench/balancer.go`). It still repeats no call.
So the calls that go to the node before the next check fail, for up to 0.25 s after a kill and 1.25 s after a freeze. `--grpc` is unchanged.

**Test.** `TestCallsByHTTPLeaveANodeOutWhileItIsNotReady` failed before, with 26 calls of 50 at the lost node.

**Cost.** Four more requests a second at each node, for each generator, in those runs only.
