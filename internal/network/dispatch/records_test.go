package dispatch

import (
	"reflect"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

// A field that the copy forgot would be dropped silently, and the write acknowledged.
func TestTheCopyOfAWriteHasEveryField(t *testing.T) {
	req := &api.WriteRequest{}
	for field, v := range reflect.ValueOf(req).Elem().Fields() {
		if !field.IsExported() {
			continue
		}
		switch v.Kind() {
		case reflect.Pointer:
			v.Set(reflect.New(field.Type.Elem()))
		case reflect.Slice:
			v.Set(reflect.MakeSlice(field.Type, 1, 1))
		case reflect.Bool:
			v.SetBool(true)
		default:
			v.Set(reflect.ValueOf(1).Convert(field.Type))
		}
	}
	var k call
	k.setWrite(req, req.RequestId)
	own, fields := k.request.Write.ProtoReflect(), req.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); !own.Has(field) || !own.Get(field).Equal(req.ProtoReflect().Get(field)) {
			t.Errorf("the copy lacks %s", field.Name())
		}
	}
}
