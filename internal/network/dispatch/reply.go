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

const (
	// The rows of a shorter reply than this are not counted before it is decoded.
	uncountedBytes = 512
	// The memory of a longer reply than this is not used again.
	maxLentBytes = 16 << 10
)

var (
	writeField   = fieldOf(&api.NativeReply{}, "write")
	queryField   = fieldOf(&api.NativeReply{}, "query")
	recordsField = fieldOf(&api.QueryReply{}, "records")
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
	page    api.QueryReply
	rows    [][]byte
}

var idleLoans = sync.Pool{New: func() any { return new(loan) }}

// giveBack does nothing for nil.
func (l *loan) giveBack() {
	if l == nil || cap(l.message) > maxLentBytes {
		return
	}
	clear(l.message) // Whoever has kept a part of the reply is soon found out.
	clear(l.rows)
	*l = loan{message: l.message[:0], rows: l.rows[:0]}
	idleLoans.Put(l)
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

// next returns a reply, and its loan if it has one. No two replies share memory,
// so a caller who keeps one keeps nobody else's alive.
func (r *replyReader) next() (reply *api.NativeReply, lent *loan, _ error) {
	message, err := r.conn.Receive(MaxReplyBytes)
	if err != nil {
		return nil, nil, err
	}
	if lent, r.arriving = r.arriving, nil; lent != nil {
		reply = lent.emptyReply()
	} else {
		reply = emptyReply(message)
	}
	if err := reply.UnmarshalVTUnsafe(message); err != nil {
		return nil, nil, err
	}
	clipRecords(reply)
	return reply, lent, nil
}

// emptyReply returns a reply with room for a message's rows. A list
// that grew row by row would leave nearly as much garbage as the page has bytes.
func emptyReply(message []byte) *api.NativeReply {
	reply := &api.NativeReply{}
	if len(message) > uncountedBytes {
		page, _ := findField(message, queryField)
		if _, rows := findField(page, recordsField); rows > 0 {
			reply.Query = &api.QueryReply{Records: make([][]byte, 0, rows)}
		}
	}
	return reply
}

// emptyReply returns a reply that has the parts which the decoder would otherwise allocate.
func (l *loan) emptyReply() *api.NativeReply {
	if _, found := findField(l.message, writeField); found > 0 {
		l.reply.Write = &l.write
	} else if page, found := findField(l.message, queryField); found > 0 {
		_, rows := findField(page, recordsField)
		l.rows = slices.Grow(l.rows, rows)[:rows]
		l.reply.Query, l.page.Records = &l.page, l.rows[:0:rows]
	}
	return &l.reply
}

// findField returns the last value of a field of bytes in a serialized message, and how many values it has.
// It stops at anything malformed, which the decoder then reports.
func findField(message []byte, wanted protowire.Number) (last []byte, count int) {
	for len(message) > 0 {
		number, kind, size := protowire.ConsumeField(message)
		if size < 0 {
			break
		}
		if number == wanted && kind == protowire.BytesType {
			last, count = message[protowire.SizeTag(wanted):size], count+1
		}
		message = message[size:]
	}
	last, _ = protowire.ConsumeBytes(last)
	return last, count
}
