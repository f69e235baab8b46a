package catalog

import (
	"strings"
	"testing"
	"unicode/utf8"
	"unsafe"

	"github.com/ledgerline/ledgerline/api"
)

func TestAChangeWithAnOverlongNameIsNeitherLoggedNorKept(t *testing.T) {
	w := worldWithOrders(t, 3)
	long := strings.Repeat("\x00", 1000)
	index := &api.IndexName{Table: "orders", Index: long}
	for _, req := range []*api.AlterRequest{
		{Change: &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: long}}},
		{Change: &api.AlterRequest_DropTable{DropTable: long}},
		{Change: &api.AlterRequest_CreateIndex{CreateIndex: &api.CreateIndex{Name: index}}},
		{Change: &api.AlterRequest_DropIndex{DropIndex: index}},
		{Change: &api.AlterRequest_PauseBuild{PauseBuild: index}},
		{Change: &api.AlterRequest_ResumeBuild{ResumeBuild: &api.IndexName{Table: long}}},
		{Change: &api.AlterRequest_Spread{Spread: &api.DeclareSpread{Name: index}}},
		{Change: &api.AlterRequest_SetReplicas{SetReplicas: &api.SetReplicas{Table: long, Replicas: 3}}},
		{Change: &api.AlterRequest_DrainNode{DrainNode: long}},
		{Change: &api.AlterRequest_UndrainNode{UndrainNode: long}},
		{Change: &api.AlterRequest_CreateApiKey{CreateApiKey: &api.APIKey{Name: long}}},
		{Change: &api.AlterRequest_RevokeApiKey{RevokeApiKey: long}},
	} {
		before := string(w.machine.State())
		err := w.ask(w.request(req)).Error
		if err.GetCode() != api.Error_INVALID || len(err.Message) > 500 || string(w.machine.State()) != before {
			t.Errorf("%T got %v in %d bytes, or was logged", req.Change, err.GetCode(), len(err.GetMessage()))
		}
	}
}

func TestAMessageIsBoundedAndKeepsItsAdvice(t *testing.T) {
	message := api.Errorf(api.Error_INVALID, "what %s; advice", strings.Repeat("€", 1<<20)).Message
	if len(message) > 2<<10 || !utf8.ValidString(message) || !strings.HasPrefix(message, "what €") || !strings.HasSuffix(message, "€; advice") {
		t.Errorf("the message has %d bytes: %.100q", len(message), message)
	}
}

// A decoded request points into its message, which repeated fields can pad to any size.
func TestTheCatalogKeepsNoPartOfACallersMessage(t *testing.T) {
	w := newWorld(t, 3)
	create := w.createTable("orders", 1)
	w.do(create)
	if unsafe.StringData(w.leader.(*leader).ahead.TableNamed("orders").Name) == unsafe.StringData(create.GetAlter().GetCreateTable().Name) {
		t.Error("the table's name is still the request's")
	}
}
