package wire

import "github.com/ledgerline/ledgerline/api"

// SumOfWidths tells the lists of one shard's spreads apart, since those only widen.
func SumOfWidths(spreads []*api.Spread) (sum uint32) {
	for _, s := range spreads {
		sum += s.Width
	}
	return sum
}
