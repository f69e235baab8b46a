package describe

import (
	"cmp"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/record"
)

// Retention is how many changes a feed keeps.
type Retention struct {
	KeepS         uint32 `json:"keep_s"`
	MaxShardBytes uint64 `json:"max_shard_bytes"`
}

func newRetention(r *api.ChangeRetention) *Retention {
	if r == nil {
		return nil
	}
	return &Retention{r.KeepS, cmp.Or(r.MaxShardBytes, changefeed.DefaultShardBytes)}
}

// API returns nil for nil.
func (r *Retention) API() *api.ChangeRetention {
	if r == nil {
		return nil
	}
	return &api.ChangeRetention{KeepS: r.KeepS, MaxShardBytes: r.MaxShardBytes}
}

// Changes is a page of a change feed.
type Changes struct {
	Changes    []Change `json:"changes"`
	Cursor     string   `json:"cursor"`
	More       bool     `json:"more"`
	LagMS      uint64   `json:"lag_ms"`
	InSnapshot bool     `json:"in_snapshot"`
}

// Change has null for a record that there is none of, and for the time of a record of a snapshot.
type Change struct {
	Key     record.Doc  `json:"key"`
	Version api.LSN     `json:"version"`
	Record  *record.Doc `json:"record"`
	Old     *record.Doc `json:"old"`
	TimeUS  *int64      `json:"time_us"`
	// Transaction is the request id of the transaction that made the change, if one did.
	Transaction string `json:"transaction,omitzero"`
}

// NewChanges describes a page.
func NewChanges(page *api.ChangesReply) Changes {
	shown := Changes{Cursor: page.GetCursor(), More: page.GetMore(), LagMS: page.GetLagMs(), InSnapshot: page.GetInSnapshot()}
	for _, c := range page.GetChanges() {
		change := Change{Key: c.Key, Version: c.Version, Record: docOrNil(c.Record), Old: docOrNil(c.Old)}
		change.Transaction = c.Transaction
		if c.TimeUs != 0 {
			change.TimeUS = &c.TimeUs
		}
		shown.Changes = append(shown.Changes, change)
	}
	return shown
}

func docOrNil(doc record.Doc) *record.Doc {
	if len(doc) == 0 {
		return nil
	}
	return &doc
}

// Backup is the latest moment that a backup has said that it can restore.
type Backup struct {
	To      string    `json:"to"`
	Through time.Time `json:"through"`
	AgeMS   uint64    `json:"age_ms"`
}

// Consumer is a named reader of a change feed.
type Consumer struct {
	Table   string    `json:"table"`
	Name    string    `json:"name"`
	LagMS   uint64    `json:"lag_ms"`
	HeardAt time.Time `json:"heard_at"`
}

func newProgress(noted []*api.Progress) (backups []Backup, consumers []Consumer) {
	for _, p := range changefeed.OnePerName(noted) {
		if p.Table == "" {
			backups = append(backups, Backup{p.Name, time.UnixMilli(p.ThroughMs).UTC(), p.LagMs})
		} else {
			consumers = append(consumers, Consumer{p.Table, p.Name, p.LagMs, time.UnixMilli(p.HeardMs).UTC()})
		}
	}
	return backups, consumers
}
