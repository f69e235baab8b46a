package checker

import (
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
)

type rec = history.Record

// script builds a history by hand. Times are in milliseconds.
type script struct{ history.History }

type call struct{ *history.Op }

func newScript() *script {
	return &script{history.History{
		Tables: []history.Table{{Name: "t", Key: []string{"id"}}},
		Indexes: []history.Index{
			{Table: "t", Name: "email", Partition: []string{"email"}, Unique: true, CaseInsensitive: true},
			{Table: "t", Name: "handle", Partition: []string{"handle"}, Unique: true},
			{Table: "t", Name: "open", Partition: []string{"shop"}, Sort: []string{"at"}, Where: rec{"open": true}, Include: []string{"total"}},
		},
	}}
}

func user(id int64, email string) rec { return rec{"id": id, "email": email} }

func order(id, at int64) rec {
	return rec{"id": id, "shop": "s", "at": at, "open": true, "total": int64(1)}
}

func with(r rec, name string, v any) rec {
	r = maps.Clone(r)
	r[name] = v
	return r
}

func (s *script) add(from, to int, op *history.Op) call {
	op.Sent, op.Done, op.Table = time.Duration(from)*time.Millisecond, time.Duration(to)*time.Millisecond, "t"
	s.Ops = append(s.Ops, op)
	return call{op}
}

func (s *script) put(from, to int, r rec) call {
	return s.add(from, to, &history.Op{Kind: history.KindPut, Fields: r})
}

func (s *script) update(from, to int, id int64, set rec) call {
	return s.add(from, to, &history.Op{Kind: history.KindUpdate, Key: rec{"id": id}, Fields: set})
}

func (s *script) delete(from, to int, id int64) call {
	return s.add(from, to, &history.Op{Kind: history.KindDelete, Key: rec{"id": id}})
}

func (s *script) get(from, to int, id int64) call {
	return s.add(from, to, &history.Op{Kind: history.KindGet, Key: rec{"id": id}})
}

func (s *script) scan(from, to int) call { return s.add(from, to, &history.Op{Kind: history.KindScan}) }

func (s *script) login(from, to int, email string) call {
	return s.add(from, to, &history.Op{Kind: history.KindQuery, Index: "email", Search: &history.Search{Match: rec{"email": email}}}).lag(0)
}

func (s *script) list(from, to int, rows ...rec) call {
	c := s.add(from, to, &history.Op{Kind: history.KindQuery, Index: "open", Search: &history.Search{Match: rec{"shop": "s"}}})
	for _, r := range rows {
		c.row(r, 0)
	}
	return c.lag(0)
}

func (c call) ok(version api.LSN) call {
	c.Version, c.Token = version, fmt.Sprint(c.Key["id"], c.Fields["id"], "@", version)
	return c
}

func (c call) row(r rec, version api.LSN) call {
	c.Rows = append(c.Rows, history.Row{Record: r, Version: version})
	return c
}

func (c call) fails(f history.Failure) call { c.Failure = f; return c }
func (c call) unknown() call                { return c.fails(history.Unknown) }
func (c call) try(retry bool) call          { c.RequestID, c.Retry = "r", retry; return c }
func (c call) ifVersion(v api.LSN) call     { c.IfVersion = &v; return c }
func (c call) ifAbsent() call               { c.IfAbsent = true; return c }
func (c call) lag(ms uint32) call           { c.LagMs = &ms; return c }
func (c call) after(w call) call            { c.Search.Tokens = append(c.Search.Tokens, w.Token); return c }
func (c call) more() call                   { c.Search.Limit, c.Cursor = len(c.Rows), "c"; return c }
func (c call) next() call                   { c.Search.Cursor = "c"; return c }
func (c call) audit() call                  { c.Audit = true; return c }

// stopsAt ends a page early, with a cursor at an order's place.
func (c call) stopsAt(r rec) call {
	key, _ := keys.Append([]byte{1}, history.EncodeValue(r["at"]))
	key, _ = keys.Append(key, history.EncodeValue(r["id"]))
	c.StoppedEarly, c.Cursor = true, base64.RawURLEncoding.EncodeToString(append(key, "csum"...))
	return c
}

func (c call) follows(page call) call { c.Search.Cursor = page.Cursor; return c }

// scenario is a history and the promise that it breaks, if any.
type scenario struct {
	name   string
	breaks Promise
	tell   func(s *script)
}

func judge(t *testing.T, options Options, scenarios []scenario) {
	for _, st := range scenarios {
		t.Run(st.name, func(t *testing.T) {
			s := newScript()
			st.tell(s)
			report := History(&s.History, options)
			caught := slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Promise == st.breaks })
			if st.breaks == "" && report.Err() != nil {
				t.Fatalf("a false alarm: %v", report.Err())
			} else if st.breaks != "" && !caught {
				t.Fatalf("%s was not found broken: %v", st.breaks, report.Err())
			}
			t.Log(report.Err())
		})
	}
}
