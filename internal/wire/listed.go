package wire

import "github.com/ledgerline/ledgerline/api"

// A failed build lists so many bytes at most, since every node keeps that. Each of its shards
// reports only its part of them, but always has room for a full list of ordinary records.
const maxListedBytes, minReportedBytes = 64 << 10, 4 << 10

// Listed returns the first few of the records that have failed a build, and one at least, as one of some shards may tell them.
func Listed[T Message](all []T, shards int) []T {
	all = all[:min(len(all), api.MaxListed)]
	left := max(maxListedBytes/max(shards, 1), minReportedBytes)
	for i, one := range all {
		if left -= one.SizeVT(); left < 0 && i > 0 {
			return all[:i]
		}
	}
	return all
}
