package archive

import (
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/ledgerline/ledgerline/api"
)

// Key is an API key as JSON. It has the hash of its secret.
type Key struct{ *api.APIKey }

// MarshalJSON implements json.Marshaler.
func (k Key) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true}.Marshal(k.APIKey)
}

// UnmarshalJSON refuses a restriction that this program does not know, and so could not keep.
func (k *Key) UnmarshalJSON(text []byte) error {
	k.APIKey = &api.APIKey{}
	return protojson.Unmarshal(text, k.APIKey)
}

// Equal reports whether two keys are the same in all respects.
func (k Key) Equal(other Key) bool { return k.EqualVT(other.APIKey) }

// Promotion is as api.Promotion.
type Promotion struct {
	Cluster   uint64 `json:"cluster,string"`
	CutUs     int64  `json:"cut_us"`
	DemotedUs int64  `json:"demoted_us,omitempty"`
}

// Lineage is the `earlier` of a promotion from this backup.
func (m *Manifest) Lineage() []Promotion {
	if m.Promoted == nil {
		return []Promotion{{}}
	}
	return append([]Promotion{*m.Promoted}, m.Earlier...)
}

// Successor is a standby that has been promoted from a backup, or is about to be.
type Successor struct {
	Cluster uint64 `json:"cluster,string"`
	// CutUs is the cut that it goes on from, and Epoch that of its role just before.
	CutUs int64  `json:"cut_us"`
	Epoch uint64 `json:"epoch"`
}
