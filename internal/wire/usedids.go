package wire

// MaxListedIDs bounds each list in a table's UsedIds.
const MaxListedIDs = 4096

// NewUsedIds returns an empty digest that has both of its sets.
func NewUsedIds() *UsedIds { return &UsedIds{Decided: &IdSet{}, Retried: &IdSet{}} } //nolint:revive // Named after the generated type.

// AddSpans adds the timestamps that some spans cover, up to a last one.
func (s *IdSet) AddSpans(spans []*TimeSpan, last uint64) {
	for _, span := range spans {
		if span.First <= last {
			s.Spans = AddSpan(s.Spans, span.First, min(span.Last, last))
		}
	}
}
