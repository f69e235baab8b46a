package api

import "slices"

// Names reports whether an attestation of some replica could bear the proviso out.
func (p *Proviso) Names(replica ReplicaID) bool {
	return slices.ContainsFunc(p.Followers, func(f *Proviso_Follower) bool { return f.Replica == replica })
}

// HoldsBy reports whether an attestation, which may be nil, bears the proviso out. It must have been asked for during the call.
func (p *Proviso) HoldsBy(a *Attestation) bool {
	if a == nil || a.Term > p.Term || a.VectorHash != p.VectorHash {
		return false
	}
	return slices.ContainsFunc(p.Followers, func(f *Proviso_Follower) bool {
		return f.Replica == a.Replica && f.Run == a.Run && f.Earliest <= a.Clock && a.Clock <= f.Latest
	})
}
