package dynamo

import (
	"context"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
)

// forgetful has a catalog that has forgotten all request ids before some time.
type forgetful struct {
	*fake
	usable time.Time
	made   *api.AlterRequest
}

func (f *forgetful) Alter(_ context.Context, req *api.AlterRequest) (*api.AlterReply, error) {
	if req.RequestMs < f.usable.UnixMilli() {
		return nil, idtime.Refusal(req.RequestMs, f.usable.UnixMilli(), "is too old")
	}
	f.made = req
	return &api.AlterReply{}, nil
}

func TestOnlyAPromptChangeTakesTheTimeThatTheCatalogNames(t *testing.T) {
	for name, c := range map[string]struct {
		late, usable time.Duration
		made         bool
	}{
		"after clocks were ahead":             {usable: time.Hour, made: true},
		"a late try, after clocks were ahead": {late: time.Minute, usable: time.Hour},
		"a try whose twin may be forgotten":   {late: 5 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, r := &forgetful{fake: newFake(t), usable: time.Now().Add(c.usable)}, newCall(t.Context(), "DeleteTable")
			r.Header.Set(invocationHeader, uuid.NewString())
			r.Header.Set("X-Amz-Date", time.Now().Add(-c.late).UTC().Format("20060102T150405Z"))
			Serve(t.Context(), f, nil, httptest.NewRecorder(), r, []byte(`{"TableName":"orders"}`), func() {})
			if (f.made != nil) != c.made || c.made && f.made.SeenVersion != f.CatalogVersion() {
				t.Errorf("%s: the catalog made %v", name, f.made)
			}
		})
	}
}
