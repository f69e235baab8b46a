// Package fifo takes elements from the front of a slice that is used as a queue.
package fifo

// Pop removes a queue's first element, and returns it.
//
// Merely slicing it off would leave it in the array, which stays alive even when the queue is empty. A node has
// thousands of such queues, and each would keep a finished request, with all that it points to, for the
// collector to mark.
func Pop[T any](queue *[]T) (first T) {
	first, (*queue)[0] = (*queue)[0], first
	if len(*queue) == 1 { // Most queues seldom hold more than one, and would otherwise need a new array for each.
		*queue = (*queue)[:0]
	} else {
		*queue = (*queue)[1:]
	}
	return first
}
