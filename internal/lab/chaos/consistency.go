package chaos

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/local"
)

// checkInterval is short, so that consistency checks meet the faults.
const checkInterval = 10 * time.Second

// alterState gives one replica a key that the others lack, and that no client can see.
// The replica will give up its state, so this counts as a lost disk until that is over.
func (n *nemesis) alterState() (string, func()) {
	shard, nodes := n.shard(api.Shard_BASE, api.Shard_INDEX, api.Shard_CATALOG)
	if !n.damaged.IsZero() || len(nodes) < 3 {
		return "", nil
	}
	i := nodes[n.aim.IntN(len(nodes))]
	n.damaged, n.doubts.lost = time.Now(), []string{name(i)}
	n.checkSpan(shard) // A recent copy then counts as a witness, so that the shard must mend itself unaided.
	n.ExpectDifference(shard)
	n.Arm(fmt.Sprintf("intact-state@%d skip", shard), i)
	// The first answer may be that of a check which began earlier.
	first, second := n.checkSpan(shard), n.checkSpan(shard)
	n.Disarm(i)
	compared := slices.ContainsFunc(n.status.Nodes, func(s *api.NodeStatus) bool {
		return s.Node.Name == name(i) && slices.Contains(second.GetCompared(), s.Node.Id)
	})
	if first != nil && compared && !second.Differs() {
		n.complain(fmt.Errorf("a check missed the altered replica of shard %d on %s", shard, name(i)))
	}
	return fmt.Sprintf("altered the replica of shard %d on %s (found at once: %t)", shard, name(i), first.Differs() || second.Differs()), func() {
		n.chores.Go(func() {
			n.complain(n.CompareReplicas(context.Background(), shard))
		})
	}
}

// checkSpan returns nil if other faults keep the shard from answering.
func (n *nemesis) checkSpan(shard api.ShardID) *api.CheckReplicasReply {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	reply, _ := n.Admin().CheckReplicas(ctx, &api.CheckReplicasRequest{Shard: shard})
	return reply
}

var differenceLine = regexp.MustCompile(`"replicas differ".* shard=(\d+).*`)

// differed looks in a node's log for a difference that no fault made. The audit cannot ask a shard that has been dropped.
func (lab *Lab) differed(n local.Node) error {
	log, err := os.ReadFile(n.Log)
	for _, match := range differenceLine.FindAllSubmatch(log, -1) {
		shard, _ := strconv.ParseUint(string(match[1]), 10, 32)
		if lab.Workload == nil || !lab.ExpectsDifference(api.ShardID(shard)) {
			return fmt.Errorf("%s: %s", n.Log, match[0])
		}
	}
	return err
}
