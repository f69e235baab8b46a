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

func TestConfinedGoroutinesDivideAllCPUs(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	all := Usable()
	for parts := 1; parts <= len(all); parts++ {
		var together []int
		for part := range parts {
			release := confine(part, parts)
			together = append(together, Usable()...)
			release()
		}
		if !slices.Equal(together, all) {
			t.Errorf("%d parts have %v together, want %v", parts, together, all)
		}
	}
	defer confine(0, len(all)+1)()
	if got := Usable(); !slices.Equal(got, all) {
		t.Errorf("with more parts than CPUs a goroutine may run on %v, want %v", got, all)
	}
}

func TestAConfinedGoroutinePassesAllCPUsOnToTheNextProgram(t *testing.T) {
	all := Usable()
	defer confine(0, 2)()
	if BeforeExec(); !slices.Equal(Usable(), all) {
		t.Errorf("it would inherit %v, want %v", Usable(), all)
	}
}
