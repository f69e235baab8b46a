package chaos

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
)

// brokenLinks is the one fault that demands service while it lasts, so it ends all others first. It breaks any
// set of links that leaves all nodes but one connected by some path, and has something else happen meanwhile.
// The connected nodes must then answer every call, and drop a table or an index and create it again.
func (n *nemesis) brokenLinks() (string, func()) {
	ctx := context.Background()
	if !n.beAlone(ctx) {
		return "", nil
	}

	side, outsider := n.some(n.Size()), -1
	if n.aim.IntN(3) == 0 {
		side, outsider = side[1:], side[0]
	}
	broken, did := n.drawLinks(side)
	n.Say("  breaking%s", did)
	mend := n.cut(func(from, to int) bool { return broken[[2]int{from, to}] }, n.node())
	stop := n.trial.Visit()
	time.Sleep(time.Duration(n.aim.IntN(2000)) * time.Millisecond)
	n.cross(ctx, side, outsider)

	err := n.trial.Renew(ctx, n.aim.IntN(2) == 0)
	if err == nil {
		err = workload.Await(ctx, n.Ready)
	}
	if err == nil {
		err = n.MustServe(side)
	}
	if err != nil {
		n.complain(fmt.Errorf("while %s were connected, and these links were broken:%s: %w", names(side...), did, err))
	}
	stop()
	mend()
	n.Heal()
	return "broke" + did + ", demanded service, and healed all that", func() {}
}

// drawLinks chooses links to break, some of them one way only. It spares a random tree that joins some nodes.
func (n *nemesis) drawLinks(connected []int) (broken map[[2]int]bool, did string) {
	spared := map[[2]int]bool{}
	for i := 1; i < len(connected); i++ {
		a, b := connected[i], connected[n.aim.IntN(i)]
		spared[[2]int{min(a, b), max(a, b)}] = true
	}
	broken, share := map[[2]int]bool{}, [...]int{40, 70, 100}[n.aim.IntN(3)]
	for b := range n.Size() {
		for a := range b {
			if spared[[2]int{a, b}] || n.aim.IntN(100) >= share {
				continue
			}
			way := [...]string{"-", "-", "-", "-", ">", "<"}[n.aim.IntN(6)]
			broken[[2]int{a, b}], broken[[2]int{b, a}] = way != "<", way != ">"
			did += " " + name(a) + way + name(b)
		}
	}
	return broken, did
}

// cross does something that needs nodes to talk which may have no link. It costs no shard its majority.
func (n *nemesis) cross(ctx context.Context, side []int, outsider int) {
	switch i, choice := side[n.aim.IntN(len(side))], n.aim.IntN(4); {
	case outsider >= 0 && choice < 2:
		n.loseAndGiveUp(ctx, outsider, slices.Min(side))
	case choice == 2 && n.cfg.Failpoints:
		did, _ := n.fallOff()
		n.Say("  %s", did)
	case outsider >= 0:
	case choice == 0:
		n.Say("  rebooting %s", name(i))
		n.Cluster.PowerOff(i)
		n.Revive(i)
	default:
		n.Say("  restarting %s", name(i))
		n.Cluster.Terminate(i)
		n.Revive(i)
	}
}

// loseAndGiveUp does what an operator may, though the cluster could go on without it.
func (n *nemesis) loseAndGiveUp(ctx context.Context, lost, asked int) {
	n.Say("  emptying the disk of %s, and giving it up at %s", name(lost), name(asked))
	n.Kill(lost)
	n.doubts.lost, n.doubts.emptied = []string{name(lost)}, true // Until it has joined again, a rebooted catalog needs the give-up once more.
	n.complain(os.RemoveAll(n.Cluster.Nodes()[lost].Dir))
	n.complain(workload.Await(ctx, func(ctx context.Context) error {
		reply, err := n.AdminAt(asked).GiveUp(ctx, &api.GiveUpRequest{Nodes: []string{name(lost)}})
		if !reply.GetRecorded() {
			return fmt.Errorf("%s does not record that %s is given up: %w", name(asked), name(lost), err)
		}
		return nil
	}))
	n.damaged = time.Now()
}
