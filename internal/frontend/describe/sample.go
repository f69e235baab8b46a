package describe

import "github.com/ledgerline/ledgerline/api"

// Sample is an api.IndexSample, with what follows from it for the whole table.
type Sample struct {
	Records          uint64        `json:"records"`
	TableRecords     uint64        `json:"table_records"`
	Whole            bool          `json:"whole"`
	Even             bool          `json:"even"`
	Entries          uint64        `json:"entries"`
	EstimatedEntries uint64        `json:"estimated_entries"`
	EstimatedBytes   uint64        `json:"estimated_bytes"`
	Mistyped         uint64        `json:"mistyped"`
	Unindexable      uint64        `json:"unindexable"`
	Duplicates       uint64        `json:"duplicates"`
	Misfits          []Unindexable `json:"misfits"`
	Refusal          string        `json:"refusal,omitempty"`
}

// NewSample describes a sample.
func NewSample(s *api.IndexSample) Sample {
	scale := float64(s.GetTableRecords()) / float64(max(s.GetRecords(), 1))
	shown := Sample{
		Records: s.GetRecords(), TableRecords: s.GetTableRecords(), Whole: s.GetWhole(), Even: s.GetEven(), Entries: s.GetEntries(),
		EstimatedEntries: uint64(scale * float64(s.GetEntries())), EstimatedBytes: uint64(scale * float64(s.GetEntryBytes())),
		Mistyped: s.GetMistyped(), Unindexable: s.GetUnindexable(), Duplicates: s.GetDuplicates(), Refusal: s.GetRefusal(),
	}
	for _, misfit := range s.GetMisfits() {
		shown.Misfits = append(shown.Misfits, Unindexable{misfit.Key, misfit.Reason})
	}
	return shown
}
