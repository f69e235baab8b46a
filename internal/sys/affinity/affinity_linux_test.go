package affinity

import (
	"runtime"
	"slices"
	"sync"
	"testing"
)

func TestEveryThreadIsKept(t *testing.T) {
	all := Usable()
	defer func() { _ = Keep(all) }()
	if err := Keep(all[:1]); err != nil {
		t.Fatal(err)
	}
	var threads sync.WaitGroup
	for range 20 {
		threads.Go(func() {
			runtime.LockOSThread() // The thread ends with us, so old and new ones are tried.
			if got := Usable(); !slices.Equal(got, all[:1]) {
				t.Errorf("a thread may run on %v, want %v", got, all[:1])
			}
		})
	}
	threads.Wait()
	if Keep([]int{-1, 1 << 20}) == nil {
		t.Error("CPUs that do not exist were accepted")
	}
}
