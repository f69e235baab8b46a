package backup

import "slices"

// rings returns the strongly connected components of a graph, each after those that its edges lead to. This is Tarjan's algorithm.
func rings(edges [][]int) (all [][]int) {
	// order counts from 1, in the order of the visits. A vertex that has left the stack has more than any other.
	order, visits, left := make([]int, len(edges)), 0, len(edges)+1
	var stack []int
	var visit func(v int) (lowest int)
	visit = func(v int) (lowest int) {
		visits++
		depth := len(stack)
		order[v], lowest, stack = visits, visits, append(stack, v)
		for _, next := range edges[v] {
			if order[next] == 0 {
				lowest = min(lowest, visit(next))
			} else {
				lowest = min(lowest, order[next])
			}
		}
		if lowest == order[v] {
			for _, member := range stack[depth:] {
				order[member] = left
			}
			all, stack = append(all, slices.Clone(stack[depth:])), stack[:depth]
		}
		return lowest
	}
	for v := range edges {
		if order[v] == 0 {
			visit(v)
		}
	}
	return all
}
