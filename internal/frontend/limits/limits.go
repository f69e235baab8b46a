// Package limits says what a caller may take of a node, whichever protocol it speaks: how large a request may be,
// how much memory its calls hold (this file), and how much time it may waste (throttle.go).
//
// Every call is charged to an account. Memory is reserved before it is used: for a request when its size is
// announced, and for a reply before that is serialized. It is given back when the reply is with the kernel.
package limits

import (
	"context"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/record"
)

const (
	// CallBytes is what an HTTP or gRPC call takes besides its messages: a goroutine, headers and buffers.
	CallBytes = 32 << 10
	// FreeIntake is what a connection may hold for calls that are not let in before its account is charged. An ordinary call fits.
	FreeIntake = 16 << 10
	// BatchedCallBytes is what each get or write of a batch takes besides its messages: a goroutine.
	BatchedCallBytes = 8 << 10
	// Copies is how many times over such a call holds its messages: as they came, as they are passed on, and as they go.
	Copies = 3
	// RequestBytes is what a request at a shard takes besides its message.
	RequestBytes = 2 << 10
	// LargeMessage is the size above which a request may have to wait for its turn.
	LargeMessage = 32 << 10
	// fieldBytes is what a field can take once it is decoded.
	fieldBytes = 128
	freeFields = 64
	// MaxFields bounds the work of decoding a message. A query with a token for each of the most shards is within it.
	MaxFields = 8192
	// maxBatchFields takes its place in a batch or a transaction, so that each write may have a condition and actions.
	maxBatchFields = 48 * api.MaxBatch

	// MaxRecordBytes is about the size of the largest request that is usual.
	MaxRecordBytes = record.MaxBytes
	// MaxRequestBytes is several times the largest record. A longer request is refused undecoded.
	MaxRequestBytes = 2<<20 + 4<<10
	// maxTransactBytes takes its place for a transaction. A longer request is refused unread.
	maxTransactBytes = 4<<20 + 4<<10
	// MaxMessageBytes is the longest message that is so much as skipped. A longer one ends its connection or stream.
	MaxMessageBytes = 8 << 20
)

// NewPool returns a pool of memory in which some hundred greedy accounts still leave room for another's ordinary calls.
func NewPool(bytes int) *quota.Pool { return quota.NewPool(bytes).WithSpare(bytes / 2).WithQueues() }

// AtShard returns the memory that a request of some size holds until its shard has answered. The shard makes one copy: a command, or a plan.
func AtShard(size, fields int) int { return RequestBytes + 2*size + fields*fieldBytes }

// Message is a request or a reply.
type Message interface{ SizeVT() int }

type reservationKey struct{}

// Begin charges an HTTP or gRPC call to an account. Whoever begins a call releases ReservationOf it.
func Begin(ctx context.Context, pool *quota.Pool, account quota.Account) (context.Context, error) {
	memory := new(pool.For(account))
	if !memory.Grow(CallBytes) {
		return nil, NoMemory()
	}
	return context.WithValue(quota.NewContext(ctx, account), reservationKey{}, memory), nil
}

// Begun reports whether a context comes from Begin.
func Begun(ctx context.Context) bool { return ctx.Value(reservationKey{}) != nil }

// ReservationOf returns a call's memory. Other nodes' calls are not charged, and nor are strangers', which ingress bounds.
func ReservationOf(ctx context.Context) *quota.Reservation {
	if memory, ok := ctx.Value(reservationKey{}).(*quota.Reservation); ok {
		return memory
	}
	return &quota.Reservation{}
}

// AwaitTurn reports whether a message that has now been read is granted its turn.
func AwaitTurn(ctx context.Context, turn *quota.Turn, size int) bool {
	turn.Arrived(size)
	return turn.Wait(ctx)
}

// ReserveAtShard charges for a request that has been read. If it returns a turn, the shard must not get the request before that is granted.
func ReserveAtShard(memory *quota.Reservation, size, fields int) (_ *quota.Turn, ok bool) {
	if size <= LargeMessage {
		return nil, memory.Grow(AtShard(size, fields))
	}
	return memory.GrowLarge(quota.Shard, AtShard(size, fields), size+fields*fieldBytes)
}

// ReserveReply returns the reply to a call that changed nothing, if the caller has room for it. For a large one it may wait.
func ReserveReply[Reply Message](ctx context.Context, reply Reply) (none Reply, _ error) {
	memory, size := ReservationOf(ctx), reply.SizeVT()
	var (
		turn *quota.Turn
		ok   bool
	)
	if size > LargeMessage {
		turn, ok = memory.GrowLarge(quota.Reply, Copies*size, size)
	} else {
		ok = memory.Grow(Copies * size)
	}
	if !ok || turn != nil && !turn.Wait(ctx) {
		return none, NoMemory()
	}
	return reply, nil
}

// IsLargeRefusal reports whether an error has many bytes of the records that failed a transaction. Nothing was
// written, and checks need only the right to read, so it needs room as the reply to a read does.
func IsLargeRefusal(e *api.Error) bool { return e != nil && e.Item != nil && e.SizeVT() > LargeMessage }

// NoMemory refuses a call for which its account has no room.
func NoMemory() *api.Error {
	return Overloaded(cause.CallerMemory, "this caller's requests and unread replies have taken its share of the node's memory")
}

// CheckSize refuses a request that has too many bytes, whatever its kind.
func CheckSize(size int) *api.Error { return checkSize(size, maxTransactBytes) }

func checkSize(size, most int) *api.Error {
	if size > most {
		const text = "the request has %d bytes: it may have 2 MiB, or 4 MiB if it is a transaction, " +
			"and a record 400 KB at most"
		return api.Errorf(api.Error_INVALID, text, size)
	}
	return nil
}

var (
	batchWrite     = new(api.BatchWriteRequest).ProtoReflect().Descriptor()
	transact       = new(api.TransactRequest).ProtoReflect().Descriptor()
	nativeTransact = new(api.NativeRequest).ProtoReflect().Descriptor().Fields().ByName("transact")
)

// isTransaction reports whether a serialized request is a transaction, with at most a few bytes of other fields.
func isTransaction(data []byte, of protoreflect.MessageDescriptor) bool {
	const otherBytes = 128
	for rest := data; of == nativeTransact.ContainingMessage() && len(data)-len(rest) <= otherBytes; {
		number, _, size := protowire.ConsumeField(rest)
		if size < 0 || number == nativeTransact.Number() {
			return size > 0 && len(data)-size <= otherBytes
		}
		rest = rest[size:]
	}
	return of == transact
}

// CountFields refuses a serialized request that has more than MaxFields, or whose fields cannot be counted.
// It also refuses one that has too many bytes for its kind.
func CountFields(data []byte, of protoreflect.MessageDescriptor) (int, *api.Error) {
	if refusal := checkSize(len(data), MaxRequestBytes); refusal != nil && !isTransaction(data, of) {
		return 0, refusal
	}
	most := MaxFields
	if of == batchWrite || isTransaction(data, of) {
		most = maxBatchFields
	}
	switch fields, err := grpcutil.CountFields(data, of, most); {
	case err != nil:
		return 0, Malformed(err)
	case fields > most:
		return 0, api.Errorf(api.Error_INVALID, "the request has over %d fields and elements of lists", most)
	default:
		return fields, nil
	}
}

// ReserveFields charges a call for a request of so many fields, before that is decoded. CallBytes has room for a few.
func ReserveFields(ctx context.Context, fields int) *api.Error {
	if fields > freeFields && !ReservationOf(ctx).Grow(fields*fieldBytes) {
		return NoMemory()
	}
	return nil
}

// Malformed refuses a request that is not protobuf.
func Malformed(err error) *api.Error {
	return api.Errorf(api.Error_INVALID, "the request is malformed protobuf: %v", err)
}

// Overloaded refuses a call that may be sent again soon.
func Overloaded(why cause.Shortage, text string) *api.Error {
	cause.Process.Refuse(cause.Unknown, why)
	err := api.Errorf(api.Error_OVERLOADED, "%s; send fewer at once", text)
	err.RetryAfterMs = 50
	return err
}

// TurnAway words a refusal that no shard has seen. One that invites another try must not
// tell the retry of a write that nothing was written: an earlier try may have been.
func TurnAway(err error, isRetry func() bool) error {
	e, _ := errors.AsType[*api.Error](err)
	if (e.GetCode() == api.Error_UNAVAILABLE || e.GetCode() == api.Error_OVERLOADED) && isRetry() {
		return e.InDoubt()
	}
	return err
}
