package describe

import "github.com/ledgerline/ledgerline/api"

// Top is a ranking of callers, keys or values. Its fields are those of api.TopReply.
type Top struct {
	Rows      []TopRow `json:"rows"`
	Unreached []string `json:"unreached,omitempty"`
}

// TopRow is an api.TopRow.
type TopRow struct {
	Table          string  `json:"table"`
	Index          string  `json:"index"`
	Name           string  `json:"name"`
	Share          float64 `json:"share"`
	CallsPerSecond float64 `json:"calls_per_second"`
	MSPerSecond    float64 `json:"ms_per_second"`
	Operation      string  `json:"operation,omitempty"`
	Caller         string  `json:"caller,omitempty"`
}

// NewTop describes a ranking.
func NewTop(reply *api.TopReply) Top {
	top := Top{Unreached: reply.GetUnreached()}
	for _, r := range reply.GetRows() {
		top.Rows = append(top.Rows, TopRow{r.Table, r.Index, r.Name, r.Share, r.CallsPerSecond, r.MsPerSecond, r.Operation, r.Caller})
	}
	return top
}

// TopBy has the names of what can be ranked.
var TopBy = map[string]api.TopRequest_By{"caller": api.TopRequest_CALLER, "key": api.TopRequest_KEY, "value": api.TopRequest_VALUE}
