package dynamo

import (
	"bytes"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/record"
)

// Nothing is charged or throttled by capacity. But applications pace themselves by it, so it is worked out by DynamoDB's rules.

const readUnitBytes, writeUnitBytes = 4 << 10, 1 << 10

// capacity is in units.
type capacity struct {
	table   float64
	indexes map[string]float64
}

func units(size, unitBytes int) float64 { return float64(max((size+unitBytes-1)/unitBytes, 1)) }

func readUnits(size int, consistent bool) float64 {
	if consistent {
		return units(size, readUnitBytes)
	}
	return units(size, readUnitBytes) / 2
}

func (u *capacity) addIndex(name string, units float64) {
	if u.indexes == nil {
		u.indexes = map[string]float64{}
	}
	u.indexes[name] += units
}

// addWrite takes a reply that has the old record, and an update's new one. It is nil if there was nothing to delete.
func (u *capacity) addWrite(t table, w *api.WriteRequest, reply *api.WriteReply) {
	old, now := record.Doc(reply.GetOld()), record.Doc(reply.GetRecord())
	if w.Op == api.WriteRequest_PUT {
		now = w.Fields
	}
	u.table += units(max(old.Size(), now.Size()), writeUnitBytes)
	for x := range t.indexes {
		index := schema.NewIndex(t.Table, x.Definition)
		before, had, _ := index.Entry(old, nil)
		after, has, _ := index.Entry(now, nil)
		switch was, is := units(before.Fields.Size(), writeUnitBytes), units(after.Fields.Size(), writeUnitBytes); {
		case had && has && !bytes.Equal(before.Key, after.Key):
			u.addIndex(x.Name, was+is)
		case had != has, !record.Equal(record.Map(before.Fields), record.Map(after.Fields)):
			u.addIndex(x.Name, max(was, is))
		}
	}
}

type capacityUnits struct {
	CapacityUnits float64
	// Only the answer to a transaction says of which kind the units are.
	ReadCapacityUnits  float64 `json:",omitzero"`
	WriteCapacityUnits float64 `json:",omitzero"`
}

type consumedCapacity struct {
	TableName string
	capacityUnits
	Table                  *capacityUnits           `json:",omitempty"`
	LocalSecondaryIndexes  map[string]capacityUnits `json:",omitempty"`
	GlobalSecondaryIndexes map[string]capacityUnits `json:",omitempty"`
}

func (u *capacity) describe(t table, r metered) consumedCapacity {
	ofTable := capacityUnits{CapacityUnits: u.table}
	shown := consumedCapacity{t.Name, ofTable, &ofTable, map[string]capacityUnits{}, map[string]capacityUnits{}}
	for name, used := range u.indexes {
		shown.CapacityUnits += used
		if t.index(name).Definition.Local {
			shown.LocalSecondaryIndexes[name] = capacityUnits{CapacityUnits: used}
		} else {
			shown.GlobalSecondaryIndexes[name] = capacityUnits{CapacityUnits: used}
		}
	}
	if text(r.ReturnConsumedCapacity) != "INDEXES" {
		return consumedCapacity{TableName: t.Name, capacityUnits: shown.capacityUnits}
	}
	return shown
}

func (r collecting) wantsMetrics(t table) bool {
	return text(r.ReturnItemCollectionMetrics) == "SIZE" && len(t.LocalIndexes) > 0
}

// appendMetrics always gives the least estimate. Its use is to warn of DynamoDB's limit on a partition's size, and there is none here.
func (t table) appendMetrics(dst []byte, w *api.WriteRequest) []byte {
	item := w.Key
	if w.Op == api.WriteRequest_PUT {
		item = w.Fields
	}
	dst = attribute.AppendItem(append(dst, `{"ItemCollectionKey":`...), pick(item, t.keySchema().hash))
	return append(dst, `,"SizeEstimateRangeGB":[0.0,1.0]}`...)
}
