package top_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/auth"
)

// requestsByMethod has a request for every method of the API, which names the orders wherever it can name a table.
func requestsByMethod(t *testing.T) map[string]proto.Message {
	requests := map[string]proto.Message{}
	for _, file := range []protoreflect.FileDescriptor{api.File_api_data_proto, api.File_api_admin_proto} {
		service := file.Services().Get(0)
		for i := range service.Methods().Len() {
			method := service.Methods().Get(i)
			kind, err := protoregistry.GlobalTypes.FindMessageByName(method.Input().FullName())
			if err != nil {
				t.Fatal(err)
			}
			req := kind.New()
			if table := method.Input().Fields().ByName("table"); table != nil && table.Kind() == protoreflect.StringKind {
				req.Set(table, protoreflect.ValueOfString("orders"))
			}
			requests[fmt.Sprintf("/%s/%s", service.FullName(), method.Name())] = req.Interface()
		}
	}
	requests[api.Admin_SampleIndex_FullMethodName] = &api.CreateIndex{Name: &api.IndexName{Table: "orders"}}
	return requests
}

// A guard is only a declaration. This shows that each method goes by it.
func TestEveryMethodKeepsToTheRightsAndTheRateOfItsGuard(t *testing.T) {
	s := newStage(t, local.Config{TLS: true})
	conn, err := grpc.NewClient(s.cluster.Addresses()[0], grpc.WithTransportCredentials(credentials.NewTLS(s.cluster.TLS())), grpc.WithNoProxy())
	s.must(err)
	defer conn.Close()
	call := func(c caller, method string, req proto.Message) codes.Code {
		ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+c.secret), 30*time.Second)
		defer cancel()
		return status.Code(conn.Invoke(ctx, method, req, &emptypb.Empty{}))
	}
	for i, text := range []string{"stock:admin", "orders:read:no-scans:no-feeds", "orders:write", "orders:admin", "*:write"} {
		grant, _ := auth.ParseGrant(text)
		key := s.newKey(fmt.Sprint("key", i), text)
		for method, req := range requestsByMethod(t) {
			guard := auth.GuardOf(req)
			lacks := func(n auth.Need) bool { return !(auth.Rights{grant}).Allow(n.Table, n.Right) }
			forbidden := slices.ContainsFunc(guard.AppendNeeds(nil, &topology.View{}, guard.TableOf(req), req), lacks)
			if got := call(key, method, req); (got == codes.PermissionDenied) != forbidden {
				t.Errorf("%s with %s got %v", method, text, got)
			}
		}
	}
	slow := s.newKey("slow", "orders:admin", "--rate", "1")
	for method, req := range requestsByMethod(t) {
		if rate := auth.GuardOf(req).Rate; rate == auth.OneCall || rate == auth.CallPerPage {
			s.await(func() error {
				for range 10 {
					if call(slow, method, req) == codes.ResourceExhausted {
						return nil
					}
				}
				return fmt.Errorf("%s has no rate", method)
			})
		}
	}
}
