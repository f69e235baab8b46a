package chaos

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/network"
)

// The faults that leave a leader its majority, and so its office, while some of those who need it cannot reach it.

func cutsClients(f fault) bool { return f.name == "cut-clients" || f.name == "ragged-heal" }

// CutBetween stops the bytes both ways between a node and another, or network.Clients.
func (lab *Lab) CutBetween(node, other int) (lift func()) {
	rule := func(from, to int) (bool, time.Duration) {
		return from == node && to == other || from == other && to == node, 0
	}
	if other == network.Clients {
		return lab.Network.ApplyToClients(rule)
	}
	return lab.Network.Apply(rule)
}

// forbidDetours is for a trap that needs a node parted from some others, and not from all. It does nothing without failpoints.
func (n *nemesis) forbidDetours(node int) (allow func()) {
	n.Arm("detour skip", node)
	return func() { n.Disarm(node) }
}

// cutClients may stop one way only, so that requests take effect unanswered, or arrive long after they were given up.
func (n *nemesis) cutClients() (string, func()) {
	n.hold += 2 * time.Second
	i, way := n.leader(), [...]string{"to", "from", "to and from"}[n.aim.IntN(3)]
	lift := n.Network.ApplyToClients(func(from, to int) (bool, time.Duration) {
		return to == i && way != "from" || from == i && way != "to", 0
	})
	return fmt.Sprintf("cut the clients' links %s %s", way, name(i)), func() {
		if n.aim.IntN(2) == 0 {
			n.Network.Reset(network.Clients)
		}
		lift()
	}
}

// cutPair parts two leaders that are likely to need each other, for longer than a lease lasts.
func (n *nemesis) cutPair() (string, func()) {
	_, base := n.shard(api.Shard_BASE)
	_, other := n.shard(api.Shard_INDEX, api.Shard_INDEX, api.Shard_CATALOG)
	a := base[0]
	b := slices.IndexFunc(other, func(i int) bool { return i != a })
	if b < 0 {
		return "", nil
	}
	n.hold += 3 * time.Second
	return "cut " + name(a) + "-" + name(other[b]), n.CutBetween(a, other[b])
}

// raggedHeal cuts a third of the nodes off from the rest and from the clients. Their links come back one at a time.
func (n *nemesis) raggedHeal() (string, func()) {
	side := n.some(max(1, n.Size()/3))
	var lifts []func()
	for _, i := range side {
		for _, other := range append(n.All(), network.Clients) {
			if !slices.Contains(side, other) {
				lifts = append(lifts, n.CutBetween(i, other))
			}
		}
	}
	over := time.Duration(2000+n.aim.IntN(6000)) * time.Millisecond
	return fmt.Sprintf("cut %s off from the rest and the clients, to heal link by link over %v", names(side...), over), func() {
		for _, i := range n.aim.Perm(len(lifts)) {
			time.Sleep(over / time.Duration(len(lifts)))
			lifts[i]()
		}
	}
}
