package record

import (
	"bytes"
	"errors"
	"reflect"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// embedsTime has two of the methods that a struct inherits from a time.Time.
type embedsTime interface {
	json.Marshaler
	ZoneBounds() (start, end time.Time)
}

// oddTime has nine decimals and a zone, so any other way of spelling times differs from the inherited one in it or in evenTime.
var (
	oddTime  = time.Date(2001, 2, 3, 4, 5, 6, 123456789, time.FixedZone("", 77*60))
	evenTime = time.Date(2001, 2, 3, 0, 0, 0, 0, time.UTC)
)

// marshalEmbeddedTime passes over a struct that spells its time in a way of its own. Reflection cannot tell an
// inherited method from such a one, so the method is tried on a copy with some other times.
func marshalEmbeddedTime(to *jsontext.Encoder, from embedsTime) error {
	trial := reflect.New(pointee(reflect.TypeOf(from)))
	trial.Elem().Set(reflect.Indirect(reflect.ValueOf(from)))
	inside := ownTime(trial.Elem())
	if inside == nil {
		return errors.ErrUnsupported
	}
	actual := *inside
	method, _ := reflect.TypeAssert[json.Marshaler](trial)
	for _, *inside = range []time.Time{actual, oddTime, evenTime} {
		spelled, _ := method.MarshalJSON()
		if inherited, _ := inside.MarshalJSON(); !bytes.Equal(spelled, inherited) {
			return errors.ErrUnsupported
		}
	}
	text, err := marshalTime(actual)
	if err != nil {
		return err
	}
	return to.WriteValue(text)
}

// ownTime returns the time that the copy of a struct embeds, or nil. What the copy shares with its original on the way there is copied too.
func ownTime(v reflect.Value) *time.Time {
	if v.Kind() == reflect.Pointer && !v.IsNil() && v.CanSet() {
		shared := v.Elem()
		v.Set(reflect.New(shared.Type()))
		v = v.Elem()
		v.Set(shared)
	}
	if v.Kind() != reflect.Struct {
		return nil
	}
	if v.Type() == reflect.TypeFor[time.Time]() && v.CanSet() {
		t, _ := reflect.TypeAssert[*time.Time](v.Addr())
		return t
	}
	for field, inner := range v.Fields() {
		if !field.Anonymous {
			continue
		}
		if t := ownTime(inner); t != nil {
			return t
		}
	}
	return nil
}
