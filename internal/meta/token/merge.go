package token

import "slices"

// Add makes a token stand for another's writes too. Both must be of one cluster, unless this one is empty.
// Its positions must be in the order of Compare, and stay so.
func (t *Token) Add(other Token) {
	t.Cluster = other.Cluster
	for _, p := range other.Positions {
		i, found := slices.BinarySearchFunc(t.Positions, p, Compare)
		if !found {
			t.Positions = slices.Insert(t.Positions, i, p)
		} else if p.LSN > t.Positions[i].LSN {
			t.Positions[i] = p
		}
	}
	for _, name := range other.Names {
		if !slices.Contains(t.Names, name) {
			t.Names = append(t.Names, name)
		}
	}
}
