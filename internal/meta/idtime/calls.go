package idtime

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/ledgerline/api"
)

// The retry of a stamped write may be signed after its table has been dropped and created again, so its time does not
// give it away. A dropped table therefore hands on the calls that it has decided. If those are too many, it hands on
// only their time, and the next table refuses all retries that are near that.

// MaxCalls bounds the calls that a name hands on singly, since every copy of the catalog has them.
const MaxCalls = 1024

const callHashBits = 32

func hashOfCall(call []byte) uint32 { return uint32(xxhash.Sum64(call)) }

// LastStamp returns the time of the latest stamp in a set, or 0.
func (spans Spans) LastStamp() (last int64) {
	for _, s := range spans {
		if s.Last < 0 {
			last = max(last, LastOf(s))
		}
	}
	return last
}

// ListCalls lists some calls, whose stamps are in a set.
func ListCalls(calls [][]byte, stamps Spans) *api.TakenCalls {
	list, seconds := &api.TakenCalls{}, uint64(stamps.LastStamp()+999)/1000
	for _, call := range calls {
		list.Calls = append(list.Calls, seconds<<callHashBits|uint64(hashOfCall(call)))
	}
	return JoinCalls(list)
}

// OrUnlisted returns the list for a set of stamps. If that is nil, it returns one which says that their calls are unknown.
func OrUnlisted(list *api.TakenCalls, stamps Spans) *api.TakenCalls {
	if list == nil {
		return &api.TakenCalls{UnlistedUntilMs: stamps.LastStamp()}
	}
	return list
}

// JoinCalls returns a new list that holds all that some others do. The earliest calls give way to their time.
func JoinCalls(lists ...*api.TakenCalls) *api.TakenCalls {
	all := &api.TakenCalls{}
	for _, list := range lists {
		all.Calls, all.UnlistedUntilMs = append(all.Calls, list.Calls...), max(all.UnlistedUntilMs, list.UnlistedUntilMs)
	}
	slices.Sort(all.Calls)
	for all.Calls = slices.Compact(all.Calls); len(all.Calls) > MaxCalls; all.Calls = all.Calls[1:] {
		all.UnlistedUntilMs = max(all.UnlistedUntilMs, int64(all.Calls[0]>>callHashBits)*1000)
	}
	return all
}

// MayHoldCall reports whether a list has a call, or cannot tell. It takes the earliest stamp that a try of the call may have.
func MayHoldCall(list *api.TakenCalls, call []byte, earliest int64) bool {
	hash := hashOfCall(call)
	return list == nil || list.UnlistedUntilMs != 0 && earliest <= list.UnlistedUntilMs ||
		slices.ContainsFunc(list.Calls, func(listed uint64) bool { return uint32(listed) == hash })
}
