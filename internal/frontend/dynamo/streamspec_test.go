package dynamo

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

func TestARestoredStreamDiffersOnlyInItsName(t *testing.T) {
	streamOf := func(labels []*api.Label) streamSettings {
		return *table{&api.Table{Labels: labels, Changes: &api.ChangeRetention{}}}.stream()
	}
	pasts := map[uint32]changefeed.Modulus{version.Format4: 0, version.Format5: changefeed.ShortPast, version.Format6: changefeed.LongPast}
	for format, past := range pasts {
		spec := &streamSpec{StreamViewType: new("KEYS_ONLY")}
		labels := []*api.Label{{Name: createdLabel, Value: "1000"}, spec.label(nil, 0, true, format)}
		old, restored := streamOf(labels), streamOf(schema.RestoredLabels(labels, 2000))
		if old.name() == restored.name() || old.past != past {
			t.Errorf("at format %d, %+v is restored as %+v", format, old, restored)
		}
		if restored.createdMs = old.createdMs; restored != old {
			t.Errorf("%+v is restored as %+v", old, restored)
		}
	}
}
