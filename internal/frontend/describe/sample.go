package describe

import "github.com/ledgerline/ledgerline/api"

// Sample is an api.IndexSample, with what follows from it for the whole table. That is nil if the table's size is unknown.
type Sample struct {
	Records          uint64        `json:"records"`
	TableRecords     *uint64       `json:"table_records"`
	Whole            bool          `json:"whole"`
	Even             bool          `json:"even"`
	Entries          uint64        `json:"entries"`
	EstimatedEntries *uint64       `json:"estimated_entries"`
	EstimatedBytes   *uint64       `json:"estimated_bytes"`
	Mistyped         uint64        `json:"mistyped"`
	Unindexable      uint64        `json:"unindexable"`
	Duplicates       uint64        `json:"duplicates"`
	Misfits          []Unindexable `json:"misfits"`
	Refusal          string        `json:"refusal,omitempty"`
}

// NewSample describes a sample.
func NewSample(s *api.IndexSample) Sample {
	shown := Sample{
		Records: s.GetRecords(), Whole: s.GetWhole(), Even: s.GetEven(), Entries: s.GetEntries(),
		Mistyped: s.GetMistyped(), Unindexable: s.GetUnindexable(), Duplicates: s.GetDuplicates(), Refusal: s.GetRefusal(),
	}
	if all := s.GetTableRecords(); all > 0 || s.GetWhole() {
		scaled := func(n uint64) *uint64 { return new(uint64(float64(all) / float64(max(s.Records, 1)) * float64(n))) }
		shown.TableRecords, shown.EstimatedEntries, shown.EstimatedBytes = &all, scaled(s.Entries), scaled(s.EntryBytes)
	}
	for _, misfit := range s.GetMisfits() {
		shown.Misfits = append(shown.Misfits, Unindexable{misfit.Key, misfit.Reason})
	}
	return shown
}
