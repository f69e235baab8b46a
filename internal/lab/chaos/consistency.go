package chaos

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/shard/verify"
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
	isCopy := n.watchCopies(shard)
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
			n.complain(n.CompareReplicas(context.Background(), isCopy, shard))
		})
	}
}

// watchCopies has the whole shard checked, after which every replica counts as a witness, so that the shard must mend itself unaided.
// It returns whether a node's log shows a snapshot of the shard since then. If other faults kept the check from passing, any snapshot counts.
func (n *nemesis) watchCopies(shard api.ShardID) (isCopy func(api.NodeID) bool) {
	installs := func(node local.Node) int {
		log, _ := os.ReadFile(node.Log)
		return bytes.Count(log, fmt.Appendf(nil, "msg=\"installed a snapshot\" shard=%d\n", shard))
	}
	checked := map[string]int{}
	for _, node := range n.Cluster.Nodes() {
		checked[node.Name] = installs(node)
	}
	if !n.allAlike(shard) {
		clear(checked)
	}
	return func(id api.NodeID) bool {
		status, _ := n.Admin().Status(context.Background(), &api.StatusRequest{})
		return slices.ContainsFunc(n.Cluster.Nodes(), func(node local.Node) bool {
			return installs(node) > checked[node.Name] &&
				slices.ContainsFunc(status.GetNodes(), func(s *api.NodeStatus) bool { return s.Node.Id == id && s.Node.Name == node.Name })
		})
	}
}

// allAlike reports whether every member of a shard has taken part in a check of all of it, which found no difference.
func (n *nemesis) allAlike(shard api.ShardID) (alike bool) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = verify.Replicas(ctx, n.Admin().CheckReplicas, []api.ShardID{shard}, func(_ api.ShardID, sum *api.CheckReplicasReply) {
		catalog, err := n.Admin().Catalog(ctx)
		alike = err == nil && !sum.Differs() && len(sum.Absent) == 0 &&
			slices.ContainsFunc(catalog.Shards, func(s *api.Shard) bool { return s.Id == shard && len(s.Members) == len(sum.Compared) })
	})
	return alike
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
