package base

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const rescanPause = time.Second

// rescanIfMended serves the rebuild of a unique index, which does not fail over the unindexable records that a restore
// may bring back. Once all that its scan has listed are mended, the scan begins again, since there may have been more.
func (l *leader) rescanIfMended(now time.Duration) {
	if now < l.rescanAt {
		return
	}
	l.rescanAt = now + rescanPause
	for _, b := range l.builds {
		unmended := func(u *api.Unindexable) bool { return l.isUnindexable(b, u) }
		if listed := b.scan.Unindexable; topology.MustEnforce(b.Index) && b.scan.Done && len(listed) > 0 && !slices.ContainsFunc(listed, unmended) {
			l.propose(&wire.BaseCommand{Scanned: &wire.Scan{Build: b.Build}}, nil)
		}
	}
}

func (l *leader) isUnindexable(b *build, listed *api.Unindexable) bool {
	key, err := schema.ExactKey(l.table, listed.Key)
	if err == nil {
		_, err = b.schema.Entries(l.read(key).Record, key)
	}
	return err != nil
}
