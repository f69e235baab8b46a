package chaos

import (
	"cmp"
	"context"
	"fmt"

	"github.com/ledgerline/ledgerline/api"
)

// drawReplicas gives one seed in three five replicas, if there are the nodes for them.
func (cfg *Config) drawReplicas() {
	if cfg.Workload.Replicas == 0 && cfg.Nodes >= api.MaxReplicas && cfg.Workload.Seed%3 == 0 {
		cfg.Workload.Replicas = api.MaxReplicas
	}
}

// changeReplicas asks for three replicas or five, for the rest of the run. It
// leaves out the orders, whose hundreds of shards would be on the move for most of it.
func (n *nemesis) changeReplicas() (string, func()) {
	if n.Size() < api.MaxReplicas {
		return "", nil
	}
	change := &api.SetReplicas{
		Table:    [...]string{"", n.Accounts}[n.aim.IntN(2)],
		Replicas: [...]uint32{api.DefaultReplicas, api.MaxReplicas}[n.aim.IntN(2)],
	}
	n.chores.Go(func() {
		// Five are refused while too many nodes are away or draining.
		_ = n.Alter(context.Background(), &api.AlterRequest{Change: &api.AlterRequest_SetReplicas{SetReplicas: change}})
	})
	return fmt.Sprintf("%s is to have %d replicas", cmp.Or(change.Table, "the catalog"), change.Replicas), func() {}
}
