// Package archive is the format of a backup, and says which moments one can restore.
//
//	manifest.json                   the only file that ever changes
//	table-NAME/records-ID.zst       records, as they were when the table's copy began or was pruned
//	table-NAME/changes-ID.zst       changes since, each with its commit time
//	table-NAME/list-ID.json         a list of older files, which keeps the manifest short
//
// A .zst file is one api.ChangesReply, compressed. The manifest has its own checksum, and that of every file and list.
// A file is stored before the manifest that names it, so a crash at any point leaves a whole backup, and perhaps files
// that nothing names. The manifest is replaced only by somebody who has read the one before, so a backup and a prune
// may run side by side.
package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

const (
	manifestName = "manifest.json"
	// Version 0.1.0 takes only the first format. It would save a manifest of data format 5 without the parts that it does not know.
	// For the same reason a manifest of data format 6 has the third.
	// It has the fourth only while it names a successor or fast times, so that version 0.2.0 can go on with any other.
	firstFormat, datedFormat, erasFormat, successorFormat = 1, 2, 3, 4
	// A copy's files go into a list once the manifest has so many. In the third format its lists do too.
	listedFiles = 64
)

// Manifest describes a backup. Its times are commit times, in microseconds since 1970.
type Manifest struct {
	Format  int    `json:"format"`
	ID      uint64 `json:"id,string"`
	Cluster uint64 `json:"cluster,string"`
	// ThroughUs is its last cut: the latest moment at which it has every table. It is 0 until the backup is complete.
	ThroughUs int64 `json:"through_us"`
	// AheadUs, unless 0, is how far that cut is beyond the time that the cluster had seen pass, as after a jump of its clocks.
	AheadUs int64 `json:"ahead_us,omitempty"`
	// Jump lies between the last two cuts from one to the next of which that has grown.
	Jump Span `json:"jump,omitzero"`
	// FastUs, unless 0, is how far the last cut was ahead of the true time, and Fast has the times in which cuts were (ahead.go).
	FastUs int64  `json:"fast_us,omitempty"`
	Fast   []Span `json:"fast,omitempty"`
	// ReachedUs is a time that no record or change in its files has passed. The next cut is no earlier.
	ReachedUs int64 `json:"reached_us"`
	// Copies are in the order in which they began.
	Copies []*Copy `json:"copies"`
	// PrunedUs, unless 0, is its first moment: the earlier ones have been pruned. Prunes counts how often.
	PrunedUs int64 `json:"pruned_us,omitempty"`
	Prunes   int   `json:"prunes,omitempty"`
	// NewTables is the catalog's count of tables at the last cut. Data format 4 has none.
	NewTables *uint64 `json:"new_tables,omitempty"`
	// Unseen has the times at which a table may have existed that no copy tells of.
	Unseen []Span `json:"unseen,omitempty"`
	// The rest is for a standby, and as of the last cut. Data format 5 has none of it.
	APIKeys []Key `json:"api_keys,omitempty"`
	// IDsAhead is as in api.Following. Between two cuts it has earlier times too.
	IDsAhead []*api.TimeSpan `json:"ids_ahead,omitempty"`
	// Stopped says that the cluster had been demoted, whether or not the cut has all its writes.
	Stopped bool `json:"stopped,omitempty"`
	// BehindUs comes with that, and is the time from which another cluster may have taken the writes.
	BehindUs int64 `json:"behind_us,omitempty"`
	// DemotedUs, unless 0, says that the cluster was demoted at this time, and that the cut has all its writes.
	DemotedUs int64      `json:"demoted_us,omitempty"`
	Promoted  *Promotion `json:"promoted,omitempty"`
	// Earlier is as in api.Promotion. Version 0.2.0 may drop it, since what is not known counts as the worst case.
	Earlier []Promotion `json:"earlier,omitempty"`
	// These two are noted by `ledgerline promote`. CallOffs counts how often it has begun to undo a demotion, and
	// Successor is a standby that has taken over.
	CallOffs  int        `json:"call_offs,omitempty"`
	Successor *Successor `json:"successor,omitempty"`

	// stored is the file as it was last read or written.
	stored []byte
}

// Span is the moments between two others.
type Span struct {
	AfterUs  int64 `json:"after_us"`
	BeforeUs int64 `json:"before_us"`
}

// Copy is one table's records, and an unbroken run of its changes. A backup that has lost its place in those begins
// another.
type Copy struct {
	Table   string      `json:"table"`
	TableID api.TableID `json:"table_id"`
	// It can restore the moments from FromUs through ThroughUs. Both are 0 until its first cut.
	FromUs    int64 `json:"from_us"`
	ThroughUs int64 `json:"through_us"`
	// The table did not exist up to SinceUs, nor from GoneUs on, unless that is 0.
	SinceUs int64 `json:"since_us"`
	GoneUs  int64 `json:"gone_us"`
	// DroppedUs, unless 0, says that the copy has the table's last writes. It is the catalog's time of the drop.
	DroppedUs int64 `json:"dropped_us,omitempty"`
	// LastUs is the time of the latest change that it has stored.
	LastUs int64 `json:"last_us,omitempty"`
	// BaseUs, unless 0, says that its records have every change up to then. Some files may still hold such changes.
	BaseUs int64 `json:"base_us,omitempty"`
	// Schemas has the table's definitions in their order. DefinedUs is the catalog's time of the last, if it gave one.
	Schemas   []Schema `json:"schemas"`
	DefinedUs int64    `json:"defined_us,omitempty"`
	// Eras, unless 0, is the digest of the shards' eras from before its last cut. Doubts has the times in which that
	// changed, so that the copy may lack writes which the cluster had for a while.
	Eras   uint64 `json:"eras,omitempty"`
	Doubts []Span `json:"doubts,omitempty"`
	// LastStampMs is as in api.ChangesReply, for all its moments.
	LastStampMs int64 `json:"last_stamp_ms,omitempty"`
	// EarlierCalls, unless nil, is as in api.ChangesReply, for all its segments. It goes once they are too old to be repeated.
	EarlierCalls *api.TakenCalls `json:"earlier_calls,omitempty"`
	// Its files are those in the Lists, and then the Files.
	Lists []File `json:"lists,omitempty"`
	Files []File `json:"files"`
	// Records counts what its files of records hold.
	Records int64 `json:"records"`
	// Cursors has the place up to which the files have each of the table's segments, for as long as the copy may go on.
	Cursors []string `json:"cursors,omitempty"`
}

// Schema is a table's definition from some moment on.
type Schema struct {
	FromUs int64 `json:"from_us"`
	// AfterUs, unless 0, is the last moment at which the earlier definition is known to have held.
	AfterUs int64 `json:"after_us,omitempty"`
	// Missed says that the table may have had still others in between.
	Missed bool       `json:"missed,omitempty"`
	Table  Definition `json:"table"`
}

// Definition is a table as JSON.
type Definition struct{ *api.Table }

// MarshalJSON implements json.Marshaler.
func (d Definition) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true}.Marshal(d.Table)
}

// UnmarshalJSON refuses a setting that this program does not know, and so could not restore.
func (d *Definition) UnmarshalJSON(text []byte) error {
	d.Table = &api.Table{}
	return protojson.Unmarshal(text, d.Table)
}

// New returns the manifest of an empty backup.
func New(id, cluster uint64) *Manifest {
	return &Manifest{Format: firstFormat, ID: id, Cluster: cluster}
}

// Damage says that a file is not as it was written.
type Damage struct {
	Place, Name, Fault string
	// Missing says that it is not there at all.
	Missing bool
}

func (d *Damage) Error() string {
	return fmt.Sprintf("the backup's file %s/%s %s", d.Place, d.Name, d.Fault)
}

func damaged(s store.Store, name, fault string) *Damage {
	return &Damage{Place: s.String(), Name: name, Fault: "is damaged: " + fault}
}

func get(ctx context.Context, s store.Store, name string, size int64) ([]byte, error) {
	data, err := s.Get(ctx, name, size)
	if errors.Is(err, store.ErrTooLarge) {
		return nil, damaged(s, name, "it is too large")
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, &Damage{Place: s.String(), Name: name, Fault: "is missing", Missing: true}
	}
	if _, changed := errors.AsType[*store.Undecryptable](err); changed { // The key is right, since it has opened the manifest.
		return nil, damaged(s, name, "it cannot be decrypted, so it has been changed")
	}
	return data, err
}

const sealHead, sealMiddle, sealTail = `{"sha256": "`, `", "backup": `, "}\n"

// seal wraps a manifest in its checksum. The result is still JSON.
func seal(body []byte) []byte {
	return fmt.Append(nil, sealHead, checksum(body), sealMiddle, string(body), sealTail)
}

// maxManifestBytes is far beyond any sound one, whose long lists of files are files of their own.
const maxManifestBytes = 1 << 30

// ErrNoBackup says that a place has no manifest.
var ErrNoBackup = errors.New("there is no backup")

// ErrEncrypted says that a backup is there, and needs its key.
var ErrEncrypted = errors.New("is encrypted; name its key with --key-file")

// Load reads a backup's manifest.
func Load(ctx context.Context, s store.Store) (*Manifest, error) {
	sealed, err := s.Get(ctx, manifestName, maxManifestBytes)
	if errors.Is(err, store.ErrTooLarge) {
		return nil, damaged(s, manifestName, "it is too large")
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w at %v: it has no %s", ErrNoBackup, s, manifestName)
	} else if err != nil {
		return nil, err
	}
	if store.IsEncrypted(sealed) {
		return nil, fmt.Errorf("the backup at %v %w", s, ErrEncrypted)
	}
	_, body, _ := bytes.Cut(bytes.TrimSuffix(sealed, []byte(sealTail)), []byte(sealMiddle))
	if !bytes.Equal(seal(body), sealed) {
		return nil, damaged(s, manifestName, "its checksum is wrong")
	}
	m := &Manifest{stored: sealed}
	if err := json.Unmarshal(body, m); err != nil || m.Format < firstFormat || m.Format > successorFormat || slices.Contains(m.Copies, nil) {
		return nil, errors.Join(fmt.Errorf("the backup at %v is of a format that this version of Ledgerline does not know", s), err)
	}
	if m.Format == firstFormat {
		for _, c := range m.Copies {
			for _, defined := range c.Schemas {
				schema.RecoverPlainNames(defined.Table.Table)
			}
		}
	}
	return m, nil
}

// StoredAs reports whether the manifest's file held these bytes when it was last read or written.
func (m *Manifest) StoredAs(data []byte) bool { return bytes.Equal(m.stored, data) }

// Save stores the manifest. After store.ErrChanged or any other error, the caller must load it again, and forget the
// files that it has not yet saved in one: a prune may have deleted them.
func (m *Manifest) Save(ctx context.Context, s store.Store) error {
	if m.NewTables != nil {
		m.Format = max(m.Format, datedFormat)
	}
	if slices.ContainsFunc(m.Copies, func(c *Copy) bool { return c.Eras != 0 }) || len(m.APIKeys) > 0 || m.DemotedUs != 0 || m.Promoted != nil {
		m.Format = erasFormat
	}
	if m.Format = min(m.Format, erasFormat); m.Successor != nil || len(m.Fast) > 0 {
		m.Format = successorFormat
	}
	for _, c := range m.Copies {
		if err := c.shorten(ctx, s, m.Format >= erasFormat); err != nil {
			return err
		}
	}
	body, err := json.MarshalIndent(m, "", " ")
	if err != nil {
		return err
	}
	sealed := seal(body)
	if err := s.Swap(ctx, manifestName, m.stored, sealed); err != nil {
		return err
	}
	m.stored = sealed
	return nil
}
