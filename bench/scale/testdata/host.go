package host

import (
	"reflect"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/probe"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func (p *endpoint) counts() *probe.Lane {
	if p == p.host.control.endpoint {
		return &probe.Lanes[0]
	}
	for lane, w := range p.host.workers {
		if w.endpoint == p {
			return &probe.Lanes[lane]
		}
	}
	return &probe.Lanes[0]
}

func (p *endpoint) countSubmission(req *wire.Request) {
	kind := caseOf(req.Op)
	if req.GetQuery().GetLimit() > 1 {
		kind = "Page"
	}
	p.counts().Add("clients", kind, 1)
}

func (p *endpoint) kindOf(e *wire.Envelope) string {
	switch {
	case e.GetRaft() != nil && p.view.Shard(e.ToShard).GetKind() == api.Shard_INDEX:
		return "Index" + raftpb.MessageType(e.GetRaft().Type).String()
	case e.GetRaft() != nil:
		return raftpb.MessageType(e.GetRaft().Type).String()
	case e.GetRequest().GetFeed().GetInvalidates():
		return "Invalidation"
	case e.GetRequest().GetIntent().GetMark():
		return "Mark"
	case e.GetRequest() != nil:
		return caseOf(e.GetRequest().Op)
	case e.GetReply() != nil:
		return "Reply" + caseOf(e.GetReply().Result)
	}
	return caseOf(e.Body)
}

// caseOf names the case of a protobuf oneof.
func caseOf(value any) string {
	if value == nil {
		return ""
	}
	_, name, _ := strings.Cut(reflect.TypeOf(value).Elem().Name(), "_")
	return name
}
