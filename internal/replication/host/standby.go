package host

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Every client's request comes through Submit, whatever its protocol and its kind of shard. So this is where a standby
// says how far behind it is. It goes by the view from before the read, since the cuts in that are in every shard by then.
// Writes are for the base shards to refuse, since only their logs order a demotion with the writes.

// asStandby refuses a request that a standby's table cannot answer, or returns a respond that adds the lag to its reply.
func (h *Host) asStandby(id api.ShardID, req *wire.Request, respond func(*wire.Reply)) (func(*wire.Reply), *api.Error) {
	view := h.View()
	role := view.Role()
	if role.GetFollowing() == nil && role.GetDemotion() == nil {
		return respond, nil
	}
	table := view.Table(view.Shard(id).GetTable())
	if table.GetStandby() == nil {
		return respond, nil
	}
	switch {
	case req.GetQuery().GetConsistent(), req.GetTransactGet() != nil:
		return nil, topology.NotCurrent(table)
	case role.Following != nil && isClientsRetry(req):
		return nil, takenElsewhere(table)
	case isClientsRetry(req): // A demoted cluster still has the results of its own writes.
		return func(reply *wire.Reply) {
			if reply.GetError().GetReason() == api.Error_STANDBY {
				reply = &wire.Reply{Error: takenElsewhere(table)}
			}
			respond(reply)
		}, nil
	case req.GetGet() == nil && req.GetQuery() == nil && req.GetScan() == nil:
		return respond, nil
	}
	now := h.ClusterTime()
	if _, known := topology.StandbyLag(role, now, 0); !known {
		return nil, api.Errorf(api.Error_UNAVAILABLE, "table %q is being restored for a standby; see `ledgerline status`", table.Name)
	}
	add := func(ownMs *uint32) *uint32 {
		if ownMs == nil {
			return nil
		}
		lag, _ := topology.StandbyLag(role, now, time.Duration(*ownMs)*time.Millisecond)
		return topology.LagMs(lag)
	}
	return func(reply *wire.Reply) { respond(withLag(reply, add)) }, nil
}

func takenElsewhere(table *api.Table) *api.Error {
	const text = "the other cluster may have taken an earlier try: %s"
	return api.Errorf(api.Error_OUTCOME_UNKNOWN, text, topology.ReadOnly(table).Message).Because(api.Error_STANDBY)
}

func isClientsRetry(req *wire.Request) bool {
	if t := req.GetTransact(); t.GetRetry() {
		return len(t.Writes) > 0 && t.Writes[0].GetFollower() == 0
	}
	return req.GetWrite().GetRetry() && req.GetWrite().Follower == 0
}

// withLag returns a copy, since several requests may share a reply.
func withLag(reply *wire.Reply, add func(ownMs *uint32) *uint32) *wire.Reply {
	raise := func(lagMs **uint32, standbyMs *uint32) {
		if own := *lagMs; own != nil {
			*lagMs = add(own)
			*standbyMs = **lagMs - min(*own, **lagMs)
		}
	}
	switch reply = reply.CloneVT(); {
	case reply.GetError().GetCode() == api.Error_NOT_FOUND:
		reply.Error.LagMs = add(new(uint32))
	case reply.GetGet() != nil:
		reply.GetGet().LagMs = add(new(uint32))
	case reply.GetQuery() != nil:
		raise(&reply.GetQuery().LagMs, &reply.GetQuery().StandbyMs)
	case reply.GetScan() != nil:
		raise(&reply.GetScan().LagMs, &reply.GetScan().StandbyMs)
	}
	return reply
}
