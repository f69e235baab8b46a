package api

import "cmp"

// A shard has three replicas, which outlive the loss of one, or five, which outlive that of two.
const (
	DefaultReplicas = 3
	MaxReplicas     = 5
)

// WantedReplicas returns how many replicas the shard is to have, given as many nodes.
func (s *Shard) WantedReplicas() int { return cmp.Or(int(s.GetReplicas()), DefaultReplicas) }

// WantedReplicas returns how many replicas each shard of the table and of its indexes is to have.
func (t *Table) WantedReplicas() int { return cmp.Or(int(t.GetReplicas()), DefaultReplicas) }
