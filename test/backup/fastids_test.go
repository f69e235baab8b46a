package backup_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/record"
)

// One fast clock lets a cluster take ids from minutes ahead. Their retries must be refused even once that time has come.
func TestAPromotedStandbyRefusesTheRetryOfAnIDFromAFastClock(t *testing.T) {
	t.Parallel()
	const lead = 2 * time.Minute
	dir := t.TempDir()
	withFaults := func(side string, nodes int) rig {
		env := func(i int) []string {
			return []string{"LEDGERLINE_FAILPOINTS=" + filepath.Join(dir, fmt.Sprint(side, i))}
		}
		return newRig(t, local.Config{Nodes: nodes, Env: env})
	}
	p := newPair(t, withFaults("east", 3), withFaults("west", 1))
	speedUp := func(node string) {
		p.check(os.WriteFile(failpoint.ClockFile(filepath.Join(dir, node)), []byte(failpoint.ClockFault{Jump: lead}.String()), 0o600))
	}
	speedUp("east2")
	drawn := time.Now().Add(lead)
	write := func(r rig, id uint64, retry bool) error {
		fields, err := record.Marshal(account{ID: 100 + int(id), Email: fmt.Sprint(id)})
		r.check(err)
		brief, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err = r.Write(brief, &api.WriteRequest{Table: "accounts", Fields: fields, RequestId: schema.NewRequestID(drawn, id).Bytes(), Retry: retry})
		return err
	}
	eventually(t, "the id is taken", func() bool { return write(p.rig, 1, false) == nil })
	p.cut()
	p.check(p.standby.followOnce(p.place, ""))
	_, err := p.promote(backup.PromoteOptions{WithoutBackup: true, AcceptPartialCut: true})
	p.check(err)

	speedUp("west0")
	eventually(t, "a first try of that time is taken", func() bool { return write(p.standby, 2, false) == nil })
	if err := write(p.standby, 1, true); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("the retry gave %v", err)
	}
}
