package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A scan is read on the lane, which serves nobody else meanwhile.
func TestAScanStepsOverOnlySoManyHiddenRowsAtATime(t *testing.T) {
	s := begin(t)
	home, ids := s.home("ann"), s.neighbours("ann", 2500)
	s.open("ann", 0).succeeds()
	for n, id := range ids {
		put := putOf(id, `"n":1`)
		put.ReturnRecord = true
		s.write(id, under(schema.NewRequestID(s.Wall(), uint64(n)).Bytes(), put, false)).succeeds()
	}
	home.Disk = &wire.FullDisk{Node: 1, State: api.Disk_FULL}
	s.Run(time.Second)
	for _, id := range ids {
		s.delete(id).succeeds()
	}
	home.Disk = nil
	s.Run(time.Second)
	x := s.ready(openOrders())
	x.list().shows("ann")

	pages, records := 0, 0
	for cursor := []byte(nil); pages == 0 || len(cursor) > 0; pages++ {
		page := s.submit(home, &wire.Request{Op: &wire.Request_Scan{Scan: &api.ScanRequest{Cursor: cursor}}}).succeeds().reply.GetScan()
		cursor, records = page.Cursor, records+len(page.Records)
	}
	s.expect(pages > 2 && records == 1, "a scan found %d records in %d pages", records, pages)

	pages, records = 0, 0
	for from := []byte(nil); pages == 0 || len(from) > 0; pages++ {
		page := s.submit(home, &wire.Request{Op: &wire.Request_Expect{Expect: &wire.Expect{Build: x.Build, From: from}}}).succeeds().reply.GetExpect()
		from, records = page.Next, records+len(page.Records)
	}
	s.expect(pages > 2 && records == 1, "a verification found %d records in %d steps", records, pages)
}
