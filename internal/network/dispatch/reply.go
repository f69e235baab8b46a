package dispatch

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/framed"
)

// The memory of a longer reply than this is not used again.
const maxLentBytes = 16 << 10

var (
	writeField       = fieldOf(&api.NativeReply{}, "write")
	queryField       = fieldOf(&api.NativeReply{}, "query")
	provisoField     = fieldOf(&api.NativeReply{}, "proviso")
	attestationField = fieldOf(&api.NativeReply{}, "attestation")
	recordsField     = fieldOf(&api.QueryReply{}, "records")
	versionsField    = fieldOf(&api.QueryReply{}, "versions")
	lagField         = fieldOf(&api.QueryReply{}, "lag_ms")
	followersField   = fieldOf(&api.Proviso{}, "followers")
)

func fieldOf(message proto.Message, name protoreflect.Name) protowire.Number {
	return message.ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

// loan is all the memory of one reply, for a dispatcher with Config.LendReplies. It belongs to the connection's
// reader, and then to the call that the reply ends. It is used again only once that call's callback has returned
// from a success. Any other reply, such as an error or that of a blocking call, keeps its loan for good.
type loan struct {
	message []byte
	reply   api.NativeReply
	write   api.WriteReply
	page    page
}

// page is a page with the memory of its usual parts.
type page struct {
	api.QueryReply
	// rows has the capacity that the caller's Records lack, so that an append to those writes nowhere else.
	rows    [][]byte
	row     [1][]byte
	version [1]api.LSN
	lag     uint32
}

var idleLoans = sync.Pool{New: func() any { return new(loan) }}

// giveBack does nothing for nil.
func (l *loan) giveBack() {
	if l == nil || cap(l.message) > maxLentBytes {
		return
	}
	l.empty()
	idleLoans.Put(l)
}

func (l *loan) empty() {
	clear(l.message) // Whoever has kept a part of the reply is soon found out.
	clear(l.page.rows)
	*l = loan{message: l.message[:0], page: page{rows: l.page.rows[:0]}}
}

// replyReader decodes what comes on one connection.
type replyReader struct {
	conn *framed.Conn
	// arriving is the loan for the message that is coming in, or nil if replies are not lent.
	arriving *loan
}

func newReplyReader(conn *framed.Conn, lend bool) *replyReader {
	r := &replyReader{conn: conn}
	if lend {
		conn.Allocate = r.borrow
	}
	return r
}

func (r *replyReader) borrow(size int) []byte {
	r.arriving = idleLoans.Get().(*loan)
	r.arriving.message = slices.Grow(r.arriving.message, size)[:size]
	return r.arriving.message
}

// received is a reply, and its loan if it has one. The proviso and the attestation are for an inquiry, which decodes them
// into its own memory, so they are left out of the reply. Each is nil if there is none.
type received struct {
	reply                *api.NativeReply
	lent                 *loan
	proviso, attestation []byte
}

// next returns the next reply. No two replies share memory, so a caller who keeps one keeps nobody else's alive.
func (r *replyReader) next() (received, error) {
	message, err := r.conn.Receive(MaxReplyBytes)
	if err != nil {
		return received{}, err
	}
	lent := r.arriving
	r.arriving = nil
	return decodeReply(message, lent)
}

// decodeReply does as the generated code would, and leaves all rare fields to that. The loan may be nil.
func decodeReply(message []byte, lent *loan) (got received, err error) {
	var rows *page
	if got.lent = lent; lent != nil {
		got.reply, rows = &lent.reply, &lent.page
	} else {
		got.reply = &api.NativeReply{}
	}
	for f := (fields{rest: message}); err == nil && f.next(); {
		switch {
		case f.hasBytes(provisoField):
			got.proviso = f.value
		case f.hasBytes(attestationField):
			got.attestation = f.value
		case f.hasBytes(writeField) && lent != nil:
			got.reply.Write, err = &lent.write, lent.write.UnmarshalVTUnsafe(f.value)
		case f.hasBytes(queryField):
			if rows == nil {
				rows = &page{}
			}
			got.reply.Query, err = &rows.QueryReply, rows.decode(f.value)
		default:
			err = got.reply.UnmarshalVTUnsafe(f.whole)
		}
	}
	clipRecords(got.reply)
	return got, err
}

func (p *page) decode(message []byte) (err error) {
	for f := (fields{rest: message}); err == nil && f.next(); {
		switch {
		case f.hasBytes(recordsField):
			if len(p.rows) == cap(p.rows) {
				p.makeRoom(1 + f.count(recordsField))
			}
			p.rows = append(p.rows, f.value)
		case f.hasBytes(versionsField) && p.Versions == nil && isVarint(f.value):
			version, _ := protowire.ConsumeVarint(f.value)
			p.version[0], p.Versions = api.LSN(version), p.version[:]
		case f.number == lagField && f.kind == protowire.VarintType:
			lag, _ := protowire.ConsumeVarint(f.value)
			p.lag, p.LagMs = uint32(lag), &p.lag
		default:
			err = p.UnmarshalVTUnsafe(f.whole)
		}
	}
	if len(p.rows) > 0 {
		p.Records = slices.Clip(p.rows)
	}
	return err
}

// makeRoom is for so many more rows. A list that grew row by row would leave nearly as much garbage as the page has bytes.
func (p *page) makeRoom(rows int) {
	if len(p.rows)+rows == 1 {
		p.rows = p.row[:0]
	} else {
		p.rows = slices.Grow(p.rows, rows)
	}
}

func isVarint(data []byte) bool {
	_, size := protowire.ConsumeVarint(data)
	return size == len(data)
}

// proviso is a proviso with the memory of two followers.
type proviso struct {
	api.Proviso
	list      [2]*api.Proviso_Follower
	followers [2]api.Proviso_Follower
}

// decode leaves a malformed proviso without followers, so that nothing bears it out.
func (p *proviso) decode(message []byte) {
	*p = proviso{}
	p.Followers = p.list[:0]
	var err error
	for f := (fields{rest: message}); err == nil && f.next(); {
		if n := len(p.Followers); f.hasBytes(followersField) && n < len(p.followers) {
			p.Followers, err = append(p.Followers, &p.followers[n]), p.followers[n].UnmarshalVTUnsafe(f.value)
		} else {
			err = p.UnmarshalVTUnsafe(f.whole)
		}
	}
	if err != nil {
		p.Followers = nil
	}
}
