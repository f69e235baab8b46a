package fifo

import "testing"

func TestAPoppedElementIsNotKept(t *testing.T) {
	array := []*int{new(1), new(2)}
	queue := array
	for i := range array {
		if got := *Pop(&queue); got != i+1 || array[i] != nil || len(queue) != len(array)-i-1 {
			t.Errorf("pop %d gave %d, and left %v of %v", i, got, queue, array)
		}
	}
}
