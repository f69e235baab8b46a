package hostile

import (
	"debug/buildinfo"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

// The binary is built as a user would, and so with cgo wherever there is a C compiler. What malloc keeps
// without the setting depends on how threads happen to meet, so no short load shows that every time.
func TestANodeThatIsBuiltWithCgoHasMallocGiveLargeBlocksBack(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the setting is glibc's")
	}
	binary := localtest.PlainBinary(t)
	build, err := buildinfo.ReadFile(binary)
	must(t, err)
	cluster := localtest.Start(t, local.Config{Binary: binary, Nodes: 1})
	env, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", cluster.Nodes()[0].PID))
	must(t, err)
	if slices.Contains(build.Settings, debug.BuildSetting{Key: "CGO_ENABLED", Value: "1"}) && !strings.Contains(string(env), "MALLOC_MMAP_THRESHOLD_=") {
		t.Error("the node runs with malloc's own threshold")
	}
}
