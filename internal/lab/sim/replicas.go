package sim

import "github.com/ledgerline/ledgerline/api"

// drawReplicas is for a table or the catalog, before any node has been lost.
func (w *world) drawReplicas() uint32 {
	if len(w.view.Nodes()) >= api.MaxReplicas && w.chance(50) {
		w.stats.Fives++
		return api.MaxReplicas
	}
	return api.DefaultReplicas
}

// setReplicas takes the catalog by no name. It is refused if there are too few nodes.
func (w *world) setReplicas(table string, replicas uint32) {
	w.note("%q is to have %d replicas", table, replicas)
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_SetReplicas{SetReplicas: &api.SetReplicas{Table: table, Replicas: replicas}}}, nil)
}

// changeReplicas takes a table or the catalog from three replicas to five, or back.
func (w *world) changeReplicas() {
	s := oneOf(w.schedule, w.view.Shards()...)
	w.setReplicas(w.view.Table(s.Table).GetName(), uint32(api.DefaultReplicas+api.MaxReplicas-s.WantedReplicas()))
}
