package auth

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// requests returns an empty one for each method of the API, and for each operation of the native protocol.
func requests(t *testing.T) (all []proto.Message) {
	add := func(described protoreflect.MessageDescriptor) {
		kind, err := protoregistry.GlobalTypes.FindMessageByName(described.FullName())
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, kind.New().Interface())
	}
	protoregistry.GlobalFiles.RangeFilesByPackage("ledgerline.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			for j := range file.Services().Get(i).Methods().Len() {
				add(file.Services().Get(i).Methods().Get(j).Input())
			}
		}
		return true
	})
	for _, field := range nativeOperations() {
		add(field.Message())
	}
	return all
}

func nativeOperations() (operations []protoreflect.FieldDescriptor) {
	fields := new(api.NativeRequest).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if fields.Get(i).Message() != nil {
			operations = append(operations, fields.Get(i))
		}
	}
	return operations
}

func TestEveryRequestAndEachOfItsFieldsHasAGuard(t *testing.T) {
	for _, req := range requests(t) {
		described, g := req.ProtoReflect().Descriptor(), guards[reflect.TypeOf(req)]
		if g == nil || g.Rate == 0 || g.Audit == 0 {
			t.Errorf("%s has no whole entry in guards.go", described.Name())
			continue
		}
		declared := strings.Fields(g.Plain)
		for _, o := range g.Options {
			if declared = append(declared, strings.Fields(o.Fields)...); o.Audit == 0 || o.Right == api.Grant_NONE {
				t.Errorf("%s: the entry for %q is not whole", described.Name(), o.Fields)
			}
		}
		var fields []string
		for i := range described.Fields().Len() {
			name := string(described.Fields().Get(i).Name())
			if fields = append(fields, name); !slices.Contains(declared, name) {
				t.Errorf("guards.go does not say what %s.%s takes", described.Name(), name)
			}
		}
		if len(declared) > len(fields) {
			t.Errorf("guards.go gives %s the fields %v, and it has %v", described.Name(), declared, fields)
		}
	}
}

func TestEachNativeOperationIsHeldToItsOwnGuard(t *testing.T) {
	for _, field := range nativeOperations() {
		req := &api.NativeRequest{}
		if op := req.ProtoReflect().Mutable(field).Message().Interface(); operationOf(req) != op {
			t.Errorf("%s is taken for %T", field.Name(), operationOf(req))
		}
	}
}

func TestATablesAdminLeavesAloneWhatAStandbysFollowerRestores(t *testing.T) {
	for _, standby := range []*api.StandbyTable{nil, {Follower: 7}} {
		table := &api.Table{Id: 1, Name: "orders", Restoring: true, Standby: standby}
		view := new(topology.View).Apply(&api.Delta{Version: 1, Tables: []*api.Table{table}})
		for req, interferes := range map[proto.Message]bool{
			&api.LoadRequest{Table: 1}: true,
			&api.AlterRequest{Change: &api.AlterRequest_FinishRestore{FinishRestore: &api.FinishRestore{Table: "orders"}}}: true,
			&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: "orders"}}}:        false,
		} {
			needs := GuardOf(req).AppendNeeds(nil, view, "orders", req)
			lacks := func(n Need) bool { return !granted(t, "orders:admin").Allow(n.Table, n.Right) }
			if slices.ContainsFunc(needs, lacks) != (interferes && standby != nil) {
				t.Errorf("with the follower %v, %v needs %v", standby, req, needs)
			}
		}
	}
}
