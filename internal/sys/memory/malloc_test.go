package memory

import (
	"slices"
	"strings"
	"testing"
)

func TestANodeStartsAgainOnlyOnceThoughTheLoaderRemovesItsSettings(t *testing.T) {
	env, err := tuned([]string{"MALLOC_ARENA_MAX=8"})
	if err != nil || slices.Contains(env, "MALLOC_ARENA_MAX=2") || !slices.Contains(env, "MALLOC_MMAP_THRESHOLD_=131072") {
		t.Fatalf("it starts again with %q (%v)", env, err)
	}
	if again, err := tuned(env); again != nil || err != nil {
		t.Errorf("with its settings it starts again with %q (%v)", again, err)
	}
	env = slices.DeleteFunc(env, func(given string) bool { return strings.HasPrefix(given, "MALLOC_") })
	if again, err := tuned(env); again != nil || err == nil {
		t.Errorf("without its settings it starts again with %q (%v)", again, err)
	}
}
