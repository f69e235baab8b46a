package durability

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/reach"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
)

// A busy node puts its syncs off, and so holds more that is not yet durable. Only a fast disk under a heavy load does that by itself.
func TestSpacedSyncsLoseNoWriteInAPowerCut(t *testing.T) {
	t.Parallel()
	h, failpoints := newHall(t, 3), filepath.Join(t.TempDir(), "failpoints")
	must(t, os.WriteFile(failpoints, []byte("prompt-sync skip\n"), 0o600))
	h.cfg.Env = func(int) []string { return []string{"LEDGERLINE_FAILPOINTS=" + failpoints} }
	h.open()
	h.keepNothing = true
	for _, cut := range []func(){
		func() { h.cutAt(moment{inTheLog.pattern, 20}, h.all...) },
		func() { h.cut(h.all...) }, // That is most likely between two syncs.
		func() { h.cutAt(moment{inTheLog.pattern, 20}, h.some(2)...) },
	} {
		h.round(func() {
			h.write(20)
			for _, i := range h.all {
				eventually(t, func() error { return h.spacesSyncs(i) })
			}
			cut()
		})
	}
}

func (h *hall) spacesSyncs(node int) error {
	reply, err := http.Get("http://" + h.Nodes()[node].HTTP + "/metrics")
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	if reach.FromMetrics(string(text))[shortcut.SpacedSync] == 0 {
		return errors.Join(errors.New("no sync has been put off"), err)
	}
	return nil
}
