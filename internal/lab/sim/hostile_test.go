package sim

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/lab/randgen"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

var hostileSeeds = flag.Uint64("hostile", 8, "how many seeds of spoiled requests to play, from -first on")

// A panic while a log is applied would stop every replica, and again at each start. So callers send requests that are nearly
// right, to any shard, and the test then has the logs replayed, the replicas compared and the indexes held to their table.
func TestNoRequestPanicsAReplica(t *testing.T) {
	t.Parallel()
	codes := map[string]int{}
	for seed := *first; seed < *first+*hostileSeeds; seed++ {
		w := plainWorld(t, seed, func(s *settings) {
			s.aim, s.patchBytes, s.chunkRows, s.hotRate = aimAt(3), []int{0, 1, 70}[seed%3], 3, int(seed%2*20)
		})
		v := &vandal{workload: newWorkload(w), table: randgen.NewTable(w.rand, randomName), codes: codes}
		v.play()
	}
	for _, kind := range []string{"Write", "Query", "Catalog"} {
		if codes[kind+" UNSPECIFIED"] == 0 || codes[kind+" INVALID"] == 0 {
			t.Errorf("no %s is taken, or none is refused", kind)
		}
	}
	for _, code := range slices.Sorted(maps.Keys(codes)) {
		t.Log(code, codes[code])
	}
}

// vandal sends what a key with the admin right on one table can.
type vandal struct {
	*workload
	table *randgen.Table
	// codes counts the answers.
	codes map[string]int
	// seen holds bytes from earlier requests and replies, which turn up again in the wrong places.
	seen   [][]byte
	tokens []string
	like   fields
}

func (v *vandal) play() {
	defer func() {
		if cause := recover(); cause != nil {
			v.fail("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	v.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: v.table.CreateTable}}, nil)
	v.settle("at the start")
	for range 1500 {
		switch n := v.rand.IntN(1000); {
		case n < 30:
			v.alter()
		case n < 80:
			v.inspect()
		case n < 82:
			m := oneOf(v.schedule, v.machines...)
			m.crash(false)
			m.boot()
		default:
			v.native()
		}
		v.sleep(v.upTo(10 * time.Millisecond))
	}
	v.sleep(time.Second)
	for _, t := range v.view.Tables() {
		for _, x := range t.Indexes {
			v.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_ResumeBuild{ResumeBuild: &api.IndexName{Table: t.Name, Index: x.Name}}}, nil)
		}
	}
	for _, m := range v.machines {
		m.reboot()
	}
	v.rest()
	v.compareReplicas(func(*truth) bool { return true })
	v.verifyIndexes()
}

func (v *vandal) anyIndex() (*api.Table, *api.Index) {
	t := v.view.TableNamed(randomName)
	if len(t.Indexes) == 0 {
		return t, nil
	}
	x := oneOf(v.schedule, t.Indexes...)
	if x.State != api.Index_READY {
		x = oneOf(v.schedule, t.Indexes...)
	}
	return t, x
}

func (v *vandal) query(t *api.Table, x *api.Index) (*api.QueryRequest, api.ShardID) {
	q := v.table.Query(v.rand, &api.CreateIndex{Name: &api.IndexName{Index: x.Name}, Definition: x.Definition}, v.like)
	if len(v.tokens) > 0 && v.chance(30) {
		forged := must(token.Parse(oneOf(v.schedule, v.tokens...)))
		switch p := &forged.Positions[0]; v.rand.IntN(8) {
		case 0:
			p.LSN = api.LSN(v.number())
		case 1:
			p.Era = v.number()
		case 2:
			p.Shard = api.ShardID(v.number())
		case 3:
			p.Table = api.TableID(v.number())
		}
		q.Tokens = []string{forged.String()}
	}
	plan, err := schema.NewIndex(t, x.Definition).Plan(q)
	if err != nil || len(x.Ranges) == 0 {
		return q, 0
	}
	if v.chance(20) {
		q.Cursor = plan.Cursor(slices.Concat(plan.Value, v.spoilBytes(nil)))
	}
	return q, schema.BucketShard(x.Ranges, plan.Value, 0)
}

func (v *vandal) native() {
	t, x := v.anyIndex()
	req, key := &api.NativeRequest{TimeoutMs: 1000, CatalogVersion: v.view.Version}, v.table.AnyKey(v.rand)
	switch n := v.rand.IntN(100); {
	case n < 5:
		req.Get = &api.GetRequest{Key: key.Encode()}
	case n < 10:
		req.Scan, req.Shard = &api.ScanRequest{Limit: 2}, oneOf(v.schedule, t.Ranges...).Shard
	case n < 40 && x != nil:
		req.Query, req.Shard = v.query(t, x)
	default:
		v.stamps++
		req.Write = v.table.Write(v.rand, key, v.stamps)
		req.Write.RequestId = schema.NewRequestID(v.callersTime(), uint64(v.stamps-v.rand.Int64N(2))).Bytes()
	}
	v.spoil(req)
	// A request that is spoiled may belong to another shard than it did.
	if key, err := schema.ExactKey(t, req.Get.GetKey()); req.Get != nil && err == nil {
		req.Shard = schema.RecordShard(t, key)
	}
	if req.Write != nil && schema.CheckWrite(req.Write) == nil {
		if key, err := schema.WriteKey(t, req.Write); err == nil {
			req.Shard = schema.RecordShard(t, key)
		}
	}
	if v.view.Shard(req.Shard) == nil || v.chance(8) {
		req.Shard = oneOf(v.schedule, v.view.Shards()...).Id
	}
	// The front end has decoded it from bytes.
	decoded := &api.NativeRequest{}
	if err := decoded.UnmarshalVTUnsafe(wire.Encode(req)); err != nil {
		return
	}
	if request, _ := wire.FromNative(decoded); request != nil {
		v.submit(req.Shard, request)
	}
}

func (v *vandal) alter() {
	t, x := v.anyIndex()
	name := &api.IndexName{Table: t.Name, Index: x.GetName()}
	req := &api.AlterRequest{RequestId: v.rand.Uint64(), RequestMs: v.callersTime().UnixMilli()}
	switch n := v.rand.IntN(100); {
	case x.GetState() == api.Index_FAILED:
		req.Change = &api.AlterRequest_DropIndex{DropIndex: name}
	case x == nil || n < 45 && len(t.Indexes) < 5:
		created, _ := v.table.Index(fmt.Sprint("x", v.rand.IntN(8)), v.table.Definition(v.rand))
		req.Change = &api.AlterRequest_CreateIndex{CreateIndex: created}
	case n < 55:
		req.Change = &api.AlterRequest_DropIndex{DropIndex: name}
	case n < 60:
		req.Change = &api.AlterRequest_PauseBuild{PauseBuild: name}
	case n < 70:
		req.Change = &api.AlterRequest_ResumeBuild{ResumeBuild: name}
	case n < 75:
		req.Change = &api.AlterRequest_CreateTable{CreateTable: randgen.NewTable(v.rand, "other").CreateTable}
	case n < 78:
		req.Change = &api.AlterRequest_DropTable{DropTable: "other"}
	default:
		q, _ := v.query(t, x)
		req.Change = &api.AlterRequest_Spread{Spread: &api.DeclareSpread{Name: name, Match: q.Match, Width: 2}}
	}
	v.spoil(req)
	const manyShards = 8 // They would only make the test slow.
	if shards := max(req.GetCreateTable().GetShards(), req.GetCreateIndex().GetDefinition().GetShards()); shards > manyShards && shards < 1<<16 || req.GetDropTable() == t.Name {
		return
	}
	op := &wire.CatalogRequest{Op: &wire.CatalogRequest_Alter{Alter: req}}
	if v.chance(5) {
		op.Op = &wire.CatalogRequest_CheckId{CheckId: req}
	}
	v.submit(api.CatalogShard, &wire.Request{Op: &wire.Request_Catalog{Catalog: op}})
}

// inspect sends the steps of the two verifications, whose cursors are the caller's.
func (v *vandal) inspect() {
	t, x := v.anyIndex()
	switch cursor := v.spoilBytes(nil); {
	case v.chance(20):
		id := oneOf(v.schedule, v.view.Shards()...).Id
		if v.chance(50) { // Keys begin with a letter, and many go on with an LSN.
			cursor = binary.BigEndian.AppendUint64([]byte{oneOf[byte](v.schedule, 0, 'c', 'a'+byte(v.rand.IntN(26)))}, v.rand.Uint64N(300))[:between(v.schedule, 1, 9)]
		}
		v.submit(id, checkRequest(id, cursor))
	case len(x.GetRanges()) == 0:
	case v.chance(50):
		v.submit(oneOf(v.schedule, x.Ranges...).Shard, &wire.Request{Op: &wire.Request_Inspect{Inspect: &wire.Inspect{From: cursor}}})
	default:
		v.submit(oneOf(v.schedule, t.Ranges...).Shard, &wire.Request{Op: &wire.Request_Expect{Expect: &wire.Expect{Build: x.Build, From: cursor}}})
	}
}

func (v *vandal) submit(id api.ShardID, req *wire.Request) {
	p := oneOf(v.schedule, v.machines...).process
	if truth := v.truths[id]; truth != nil && truth.leader() != nil && v.chance(90) {
		p = truth.leader()
	}
	kind := strings.TrimPrefix(fmt.Sprintf("%T", req.Op), "*wire.Request_")
	p.do(func() {
		p.host.Submit(id, req, nil, func(reply *wire.Reply) {
			v.codes[fmt.Sprint(kind, " ", reply.Error.GetCode())]++
			if written := reply.GetWrite(); len(written.GetRecord()) > 0 {
				v.tokens, v.like = append(v.tokens, written.Token), history.Decode(bytes.Clone(written.Record))
			}
			for _, b := range [][]byte{reply.GetScan().GetCursor(), reply.GetInspect().GetNext(), reply.GetExpect().GetNext(), reply.GetCheckReplicas().GetCursor()} {
				if len(b) > 0 {
					v.seen = append(v.seen, bytes.Clone(b))
				}
			}
		})
	})
}

// spoil leaves half of all messages as they are, so that the others find something to spoil.
func (v *vandal) spoil(m proto.Message) {
	for v.chance(50) {
		v.spoilField(m.ProtoReflect())
	}
}

func (v *vandal) spoilField(m protoreflect.Message) {
	all := m.Descriptor().Fields()
	field := all.Get(v.rand.IntN(all.Len()))
	for i := range all.Len() { // The way in is as a rule through the one message that is there.
		if f := all.Get(i); f.Message() != nil && m.Has(f) && v.chance(70) {
			field = f
		}
	}
	switch {
	case v.chance(3):
		m.SetUnknown(protoreflect.RawFields{0xf8, 0x7f, 1})
	case v.chance(8):
		m.Clear(field)
	case field.IsList():
		list := m.Mutable(field).List()
		switch {
		case list.Len() > 0 && v.chance(30):
			list.Append(list.Get(0))
		case field.Message() != nil:
			v.spoilField(list.AppendMutable().Message())
		default:
			list.Append(v.spoilValue(field, list.NewElement()))
		}
	case field.Message() != nil:
		v.spoilField(m.Mutable(field).Message())
	default:
		m.Set(field, v.spoilValue(field, m.Get(field)))
	}
}

func (v *vandal) spoilValue(field protoreflect.FieldDescriptor, old protoreflect.Value) protoreflect.Value {
	switch old := old.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(!old)
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(v.number()))
	case uint32:
		return protoreflect.ValueOf(uint32(v.number()))
	case uint64:
		return protoreflect.ValueOf(v.number())
	case int64:
		return protoreflect.ValueOf(int64(v.number()))
	case string:
		return protoreflect.ValueOf(v.name(old))
	case []byte:
		return protoreflect.ValueOf(v.spoilBytes(old))
	}
	panic(fmt.Sprint("nothing spoils ", field.FullName()))
}

func (v *vandal) number() uint64 {
	return oneOf[uint64](v.schedule, 0, 1, 2, 3, 5, v.rand.Uint64N(20), 1<<31, math.MaxUint32, 1<<63, math.MaxUint64, v.rand.Uint64())
}

func (v *vandal) name(old string) string {
	path := oneOf(v.schedule, slices.Concat(v.table.Key, []string{"a", "b", "p", "p.q", "stamp"})...)
	return oneOf(v.schedule, path, path, path+"."+path, path+".", "."+path, "", ".", "\x00", "\xff", "É", old+old, strings.Repeat("p.", 40)+"q", strings.Repeat("n", 300))
}

var oddValues = []string{
	`null`, `{}`, `[]`, `[[]]`, `{"":{}}`, `{"q":{"r":1}}`, `{"q":null}`, `{"q.r":1}`, `""`, `"\u0000"`, `"\u0000ÿ\u0000"`, `"İẞﬃ"`, `true`, `-0`, `1e125`, `-1e-130`,
	strings.Repeat("9", 38), strings.Repeat("[", 30) + strings.Repeat("]", 30),
	`"` + strings.Repeat(`\u0000`, 1000) + `"`, `"` + strings.Repeat("x", 2040) + `"`, `"` + strings.Repeat("ΐ", 1000) + `"`, `"` + strings.Repeat("x", 9000) + `"`,
	`"` + strings.Repeat("x", 205_000) + `"`,
}

func (v *vandal) spoilBytes(old []byte) []byte {
	if len(old) > 0 {
		v.seen = append(v.seen, old)
	}
	other := oneOf(v.schedule, append(v.seen, nil)...)
	b, at := bytes.Clone(old), v.rand.IntN(len(old)+1)
	switch v.rand.IntN(12) {
	case 0:
		return b[:at]
	case 1:
		return slices.Insert(b, at, oneOf[byte](v.schedule, 0, 1, 0x80, 0xff, byte(v.rand.Uint32())))
	case 2, 3:
		if at < len(b) {
			b[at] ^= 1 << v.rand.IntN(8)
		}
		return b
	case 4:
		return bytes.Clone(other)
	case 5:
		return slices.Concat(b, other)
	case 6:
		return slices.Concat(b[:at], other[v.rand.IntN(len(other)+1):])
	}
	// It is as a rule a document, which stays one with a field more, or another value in a field.
	value, err := record.ValueFromJSON([]byte(oneOf(v.schedule, oddValues...)))
	if err != nil || record.Check(old) != nil {
		return value
	}
	name := v.name("")
	for field := range record.Doc(old).All() {
		if v.chance(25) {
			name = string(field)
		}
	}
	return record.Doc(old).With(name, value)
}

func TestACursorThatNoReplyGaveCondemnsNoReplica(t *testing.T) {
	t.Parallel()
	w, load := worldWithTables(t, 1, 3)
	load.startClients()
	id, _, followers := w.baseShardWith()
	w.sleep(time.Second)
	followers[0].crash(false) // It replays its log into other batches than the others have.
	followers[0].boot()
	for lsn := range uint64(30) {
		for _, cursor := range [][]byte{{0}, binary.BigEndian.AppendUint64([]byte{'c'}, lsn*2)} {
			w.operator.call(id, checkRequest(id, cursor), func(history.Call, *wire.Reply, error) {}) // The watch fails a difference.
			w.sleep(200 * time.Millisecond)
		}
	}
}
