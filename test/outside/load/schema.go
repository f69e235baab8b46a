package load

import (
	"context"
	"errors"
	"net/http"
	"time"
)

// Create makes the table with its global indexes, and waits until those are ready.
func (t *Table) Create(ctx context.Context) error {
	definition := object{"key": []string{"owner", "id"}, "shards": 3}
	if t.Partitioned {
		definition["partition"] = []string{"owner"}
		definition["types"] = []object{{"field": "owner", "kind": "text"}, {"field": "id", "kind": "number"}}
		definition["indexes"] = []object{
			{"name": "by_n", "local": true, "partition": []string{"owner"}, "sort": []string{"n"}, "include_all": true},
		}
	}
	byEmail := object{"partition": []string{"email"}, "unique": true, "shards": 2}
	byTeam := object{"partition": []string{"team"}, "shards": 2}
	if t.Listed {
		byEmail["each"], byTeam["each"], byTeam["include"] = "email", "team", []string{"stamp"}
	}
	err := errors.Join(
		t.ask(ctx, http.MethodPut, "", definition, &object{}),
		t.createIndex(ctx, "by_email", byEmail),
		t.createIndex(ctx, "by_team", byTeam))
	if err == nil && t.Mirrored {
		return t.createMirrors(ctx)
	}
	return err
}

func (t *Table) createIndex(ctx context.Context, name string, definition object) error {
	var index struct{ State string }
	err := t.ask(ctx, http.MethodPut, "/indexes/"+name, definition, &index)
	for err == nil && index.State != "ready" {
		Rest(ctx, 200*time.Millisecond)
		err = t.ask(ctx, http.MethodGet, "/indexes/"+name, object{}, &index)
	}
	return err
}

// Modernize waits for data format 4, switches expiry and the change feed on, and lets the clients use every call.
func (t *Table) Modernize(ctx context.Context) error {
	for {
		err := errors.Join(
			t.ask(ctx, http.MethodPost, "/expiry", object{"field": "until"}, &object{}),
			t.ask(ctx, http.MethodPut, "/changes", object{"keep_s": 86400}, &object{}))
		var r *refusal
		if !errors.As(err, &r) || r.Reason != "needs_upgrade" || !Rest(ctx, time.Second) {
			t.isModern.Store(err == nil)
			return err
		}
	}
}

// Reshard keeps asking for other numbers of shards, often before the last has been reached.
func (t *Table) Reshard(ctx context.Context) {
	for Rest(ctx, 8*time.Second) {
		path, shards := pick("", "", "", "/indexes/by_email", "/indexes/by_team"), pick(1, 2, 3, 4, 6)
		var now struct{ Shards int }
		err := errors.Join(
			t.ask(ctx, http.MethodGet, path, object{}, &now),
			t.ask(ctx, http.MethodPost, path+"/reshard", object{"shards": shards}, &object{}))
		t.Log.Eventf("reshard %s%s from %d to %d: %v", t.Name, path, now.Shards, shards, err)
	}
}

// Drop drops the table.
func (t *Table) Drop(ctx context.Context) error {
	return t.ask(ctx, http.MethodDelete, "", object{"request_id": newID()}, &object{})
}
