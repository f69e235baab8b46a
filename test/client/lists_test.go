package client_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/record"
)

type subscriber struct {
	ID     int      `json:"id"`
	Emails []string `json:"emails"`
}

func TestAUniqueIndexOverListsFailsListsItsDuplicatesAndThenHolds(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	ctx, members := t.Context(), r.client.Table("members")
	r.must(nil, members.Create(ctx, client.TableSpec{Key: []string{"id"}, Shards: 3}))
	// The members from 100 on each share an email with the one that is 100 below.
	const shared = 70
	for id := range 100 + shared {
		r.must(members.Put(ctx, subscriber{id, []string{fmt.Sprint("own", id), fmt.Sprint("Work", id%100)}}))
	}
	emails := members.Index("emails")
	spec := client.IndexSpec{Partition: []string{"emails"}, Each: "emails", Unique: true, CaseInsensitive: true, Shards: 2}
	r.must(nil, emails.Create(ctx, spec))
	var failed *api.Index
	err := emails.AwaitReady(ctx, func(status *api.IndexStatusReply) { failed = status.Index })
	if !errors.Is(err, client.ErrIndexNotReady) || failed.DuplicateCount != shared {
		t.Fatalf("the build counted %d, and ended with %v", failed.GetDuplicateCount(), err)
	}

	mended := 0
	for d, err := range emails.Duplicates(ctx) {
		if r.must(nil, err); len(d.Keys) != 2 {
			t.Fatalf("%v has %d records", record.Doc(d.Match), len(d.Keys))
		}
		r.must(members.Delete(ctx, record.Doc(d.Keys[1])))
		mended++
	}
	if _, err := members.Index("emails.duplicates").Status(ctx); mended != shared || !errors.Is(err, client.ErrNoIndex) {
		t.Fatalf("%d values were listed, and the twin's status is %v", mended, err)
	}

	r.must(nil, emails.Create(ctx, spec))
	r.must(nil, emails.AwaitReady(ctx, nil))
	var found subscriber
	if r.must(emails.Lookup(ctx, map[string]any{"emails": "WORK7"}, &found)); found.ID != 7 {
		t.Errorf("the login found %v", found)
	}
	_, err = members.Put(ctx, subscriber{500, []string{"new", "OWN7"}})
	if refusal, _ := errors.AsType[*api.Error](err); refusal.GetIndex() != "emails" {
		t.Errorf("the refusal does not name its index: %v", err)
	}
}

func TestAnIndexOverListsPagesBothWaysAndFindsDuplicatesAtAnyLimit(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	ctx, members := t.Context(), r.client.Table("members")
	r.must(nil, members.Create(ctx, client.TableSpec{Key: []string{"id"}, Shards: 3}))
	for id := range 7 {
		r.must(members.Put(ctx, subscriber{id, []string{"all", fmt.Sprint("half", id/2), fmt.Sprint("own", id)}}))
	}
	x := members.Index("emails")
	r.must(nil, x.Create(ctx, client.IndexSpec{Partition: []string{"emails"}, Each: "emails", Shards: 3}))
	r.must(nil, x.AwaitReady(ctx, nil))

	var ids []int
	q := client.Query{Match: map[string]any{"emails": "all"}, Descending: true, Limit: 3}
	for turn := range 5 {
		page, err := x.Page(ctx, q)
		r.must(nil, err)
		rows, err := client.Decode[subscriber](page.Rows)
		r.must(nil, err)
		for _, row := range rows {
			ids = append(ids, row.ID)
		}
		if q.Cursor = page.Cursor; turn >= 2 {
			q.Cursor = page.PreviousCursor
		}
	}
	if !slices.Equal(ids, []int{6, 5, 4, 3, 2, 1, 0, 3, 2, 1, 6, 5, 4}) || q.Cursor != "" {
		t.Errorf("the pages have %v, and end with the cursor %q", ids, q.Cursor)
	}

	for limit := range uint32(9) {
		records := map[string]int{}
		req := &api.ScanRequest{Table: "members", Index: "emails", Duplicates: true, Limit: limit}
		for more := true; more; more = len(req.Cursor) > 0 {
			page, err := r.client.Scan(ctx, req)
			r.must(nil, err)
			for _, d := range page.Duplicates {
				email, _ := record.Doc(d.Match).Get("emails")
				if fits := limit >= 7 || limit >= 2 && email.String() != `"all"`; fits && records[email.String()] > 0 {
					t.Errorf("with the limit %d, the keys of %s are in two pages", limit, email)
				}
				records[email.String()] += len(d.Keys)
			}
			req.Cursor = page.Cursor
		}
		if got := fmt.Sprint(records); got != `map["all":7 "half0":2 "half1":2 "half2":2]` {
			t.Errorf("with the limit %d, the duplicates are %s", limit, got)
		}
	}
}
