# The TypeScript client failed calls beside sound nodes

**Found** by an outside test of 0.2.0.

**Any revocation.** Before Node.js 26, `getPeerX509Certificate` answers once for a socket, and no answer counted as revoked. So each kept
connection failed a try. The client now keeps each socket's serial number. The test had passed by its retry, and now counts connections.

**One frozen node.** At 400 writes a second about 280 ended in doubt. A request got its node first, and then waited in that node's queue in
`http.Agent`, so it went to the frozen node long after the client had turned from that. The same wait failed 26,852 of 30,000 puts at once on a healthy cluster.

Requests now wait in one line, and get their node as they leave it (`turns.ts`). Python's way, 128 turns that each last for a whole call, was the first
plan. It was dropped on paper: calls to one dead shard would hold all turns through their pauses from 26 a second on, where three nodes' connections had lasted until 77.

**Cost.** On a healthy cluster a call in a long line may end later than its timeout, as in Python.

**Tests.** `clients/typescript/tests/turns.test.ts`, and the test of revocations in `outcomes.test.ts`.
