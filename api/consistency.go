package api

// Differs reports whether the replicas that were compared are not all alike.
func (r *CheckReplicasReply) Differs() bool { return r.GetNoMajority() || len(r.GetDiffering()) > 0 }
