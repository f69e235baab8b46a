package backup_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/record"
)

// pair is two clusters, and a backup of the first that cuts only when it is told to.
type pair struct {
	rig
	standby rig
	place   store.Store
	backup  *backup.Backup

	reachedUs atomic.Int64
	warnings  chan error
}

func newPair(t *testing.T, primary, standby rig) *pair {
	p := &pair{rig: primary, standby: standby, warnings: make(chan error, 100)}
	p.place = p.folder()
	p.createAccounts("accounts", 10)
	p.backup = p.open(p.place)
	p.check(p.backup.Cut(t.Context()))
	return p
}

func smallPair(t *testing.T) *pair {
	t.Parallel()
	return newPair(t, newRig(t, local.Config{Nodes: 1}), newRig(t, local.Config{Nodes: 1}))
}

// follow returns a function that stops the follower, unless it has ended, and returns its error.
func (p *pair) follow(place store.Store, options backup.FollowOptions) (stop func() error) {
	ctx, cancel := context.WithCancel(p.Context())
	options.Place, options.Reached = p.place.String(), func(cut time.Time) { p.reachedUs.Store(cut.UnixMicro()) }
	options.Warn = func(err error) {
		select {
		case p.warnings <- err:
		default:
		}
	}
	ended := make(chan error, 1)
	go func() { ended <- backup.Follow(ctx, p.standby.Client, place, options) }()
	stop = sync.OnceValue(func() error {
		cancel()
		return <-ended
	})
	p.Cleanup(func() { _ = stop() })
	return stop
}

func (p *pair) cut() { p.check(p.backup.Cut(p.Context())) }

func (p *pair) catchUp() {
	p.Helper()
	p.cut()
	eventually(p, "the standby has the cut", func() bool { return p.reachedUs.Load() == p.backup.Manifest().ThroughUs })
}

func (p *pair) warned(want string) {
	p.Helper()
	for {
		select {
		case err := <-p.warnings:
			if strings.Contains(err.Error(), want) {
				return
			}
		case <-time.After(time.Minute):
			p.Fatalf("the follower has not warned %q", want)
		}
	}
}

func (p *pair) promote(options backup.PromoteOptions) (backup.Promoted, error) {
	options.Open = store.Open
	return backup.Promote(p.Context(), p.standby.Client, options)
}

func (r rig) view() *topology.View {
	whole, err := r.Catalog(r.Context())
	r.check(err)
	return new(topology.View).Apply(whole)
}

func (r rig) put(table string, value any) client.Commit {
	r.Helper()
	commit, err := r.Table(table).Put(r.Context(), value)
	r.check(err)
	return commit
}

func (r rig) post(path, target, body string) (string, http.Header) {
	req, err := http.NewRequestWithContext(r.Context(), http.MethodPost, r.cluster.URL(r.cluster.Nodes()[0])+path, strings.NewReader(body))
	r.check(err)
	if req.Header.Set("Content-Type", "application/json"); target != "" {
		req.Header.Set("Content-Type", "application/x-amz-json-1.0")
		req.Header.Set("X-Amz-Target", "DynamoDB_20120810."+target)
	}
	reply, err := http.DefaultClient.Do(req)
	r.check(err)
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	r.check(err)
	return string(text), reply.Header
}

func TestAStandbyReportsItsLagAndRefusesWhatNeedsThePresent(t *testing.T) {
	p := smallPair(t)
	ctx, s := t.Context(), p.standby
	p.follow(p.place, backup.FollowOptions{})
	p.catchUp()
	const get, query, put = "/v1/tables/accounts/get", "/v1/tables/accounts/indexes/emails/query", "/v1/tables/accounts/put"
	const key = `"TableName": "accounts", "Key": {"id": {"N": "1"}}`
	const lookup = `"TableName": "accounts", "IndexName": "emails", "KeyConditionExpression": "email = :e", "ExpressionAttributeValues": {":e": {"S": "1@accounts"}}`
	for _, c := range [][4]string{
		{get, "", `{"key": {"id": 1}}`, `"lag_ms":`},
		{get, "", `{"key": {"id": 99}}`, `"lag_ms":`},
		{"/v1/tables/accounts/scan", "", `{}`, `"lag_ms":`},
		{query, "", `{"match": {"email": "1@accounts"}}`, `"lag_ms":`},
		{query, "", `{"match": {"email": "1@accounts"}, "count": true}`, `"lag_ms":`},
		{query, "", `{"match": {"email": "1@accounts"}, "consistent": true}`, `"not_current"`},
		{put, "", `{"record": {"id": 1}}`, "is on a standby"},
		{"/v1/tables/accounts/delete", "", `{"key": {"id": 1}}`, "is on a standby"},
		{"/", "PutItem", `{"TableName": "accounts", "Item": {"id": {"N": "1"}}}`, "is on a standby"},
		{"/", "GetItem", `{` + key + `}`, `"Item"`},
		{"/", "GetItem", `{` + key + `, "ConsistentRead": true}`, "is on a standby"},
		{"/", "BatchGetItem", `{"RequestItems": {"accounts": {"Keys": [{"id": {"N": "1"}}], "ConsistentRead": true}}}`, "is on a standby"},
		{"/", "Query", `{` + lookup + `, "ConsistentRead": true}`, "is on a standby"},
		{"/", "Scan", `{"TableName": "accounts", "ConsistentRead": true}`, "is on a standby"},
		{"/", "ExecuteStatement", `{"Statement": "SELECT * FROM accounts WHERE id = 1", "ConsistentRead": true}`, "is on a standby"},
		{"/", "BatchExecuteStatement", `{"Statements": [{"Statement": "SELECT * FROM accounts WHERE id = 1", "ConsistentRead": true}]}`, "is on a standby"},
		{"/", "TransactGetItems", `{"TransactItems": [{"Get": {` + key + `}}]}`, "is on a standby"},
		{"/", "TransactWriteItems", `{"TransactItems": [{"Delete": {` + key + `}}]}`, "is on a standby"},
	} {
		text, header := s.post(c[0], c[1], c[2])
		if !strings.Contains(text, c[3]) || strings.Contains(text, `"lag_ms":0`) || c[3] == `"Item"` && !strings.Contains(fmt.Sprint(header), "Lag") {
			t.Errorf("%s %s %s gave %s with %v", c[0], c[1], c[2], text, header)
		}
	}

	t.Log("What the catalog shows lets nobody write.")
	fields, _ := record.Marshal(account{1, "forged", ""})
	_, err := s.Write(ctx, &api.WriteRequest{Table: "accounts", Fields: fields, Follower: s.view().Role().Following.Follower})
	s.refused(err, "has another follower")

	t.Log("Nobody else redefines its tables, but an application may repeat its first requests.")
	table := s.Table("accounts")
	for _, err := range []error{
		table.Drop(ctx), table.ExpireBy(ctx, ""), table.Index("emails").Drop(ctx), table.Label(ctx, map[string]string{"a": "b"}),
		table.KeepChanges(ctx, client.Retention{Age: time.Hour}), table.Index("notes").Create(ctx, client.IndexSpec{Partition: []string{"note"}}),
	} {
		s.refused(err, "is on a standby")
	}
	s.refused(s.Table("new").Create(ctx, client.TableSpec{Key: []string{"id"}}), "is a standby")
	s.createAccounts("accounts", 0)
	_, err = backup.Open(ctx, s.Client, s.folder(), backup.Options{})
	s.refused(err, "is a standby")

	t.Log("Nothing that the other cluster has given out is ignored.")
	id := schema.NewRequestID(time.Now(), 1).Bytes()
	add := &api.WriteRequest{Table: "accounts", RequestId: id}
	add.Fields, _ = record.Marshal(account{50, "50@accounts", ""})
	written, err := p.Write(ctx, add)
	p.check(err)
	scanned, err := p.Table("accounts").ScanPage(ctx, client.Scan{Limit: 1})
	p.check(err)
	p.catchUp()
	for range 2 {
		_, err = table.Index("emails").Page(ctx, client.Query{Match: client.Fields{"email": "50@accounts"}, Tokens: []string{written.Token}})
		s.refused(err, "from another cluster")
		if _, err = table.ScanPage(ctx, client.Scan{Cursor: scanned.Cursor}); err == nil {
			t.Error("the other cluster's cursor was taken")
		}
		add.Retry = true
		brief, cancel := context.WithTimeout(ctx, time.Second)
		if _, err = s.Write(brief, add); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Errorf("a retry of the other cluster's write gave %v", err)
		}
		cancel()
		_, err = p.promote(backup.PromoteOptions{})
		s.check(err)
	}
	s.put("accounts", account{1, "new", ""})
	if text, _ := s.post(get, "", `{"key": {"id": 1}}`); strings.Contains(text, "lag_ms") {
		t.Errorf("after the promotion a get gave %s", text)
	}
	s.refused(backup.Follow(ctx, s.Client, p.place, backup.FollowOptions{Replace: "1"}), "takes writes")
}

func TestAStandbyFollowsChangesOfSchema(t *testing.T) {
	p := smallPair(t)
	ctx, s, table := t.Context(), p.standby, p.Table("accounts")
	p.follow(p.place, backup.FollowOptions{})
	same := func() {
		t.Helper()
		p.catchUp()
		if has, want := len(s.view().Tables()), len(p.view().Tables()); has != want {
			t.Fatalf("the standby has %d tables instead of %d", has, want)
		}
		for _, original := range p.view().Tables() {
			s.has(original.Name, p.read(original.Name))
			eventually(t, "table "+original.Name+" has its definition", func() bool {
				standby := s.view().TableNamed(original.Name)
				has, want := topology.Definition(standby), topology.Definition(original)
				has.Origin, has.Changes, has.MinShards = nil, standby.Standby.Changes, want.MinShards
				return has.EqualVT(want)
			})
		}
	}
	same()

	t.Log("A unique index goes, a duplicate comes, and so do a table, an index and settings.")
	p.check(table.Index("emails").Drop(ctx))
	p.put("accounts", account{20, "1@accounts", "twice"})
	p.createAccounts("others", 3)
	p.check(errors.Join(
		table.Index("notes").Create(ctx, client.IndexSpec{Partition: []string{"note"}}), table.Index("notes").AwaitReady(ctx, nil),
		table.Label(ctx, map[string]string{schema.ProtectionLabel: "true"}, "team"), table.ExpireBy(ctx, "ends"),
		table.KeepChanges(ctx, client.Retention{Age: time.Hour}), table.Reshard(ctx, 4), table.AwaitResharded(ctx, nil),
	))
	same()

	t.Log("A table is made again between two cuts, and a protected one goes.")
	p.check(errors.Join(p.Table("others").Drop(ctx), table.Label(ctx, nil, schema.ProtectionLabel), table.Drop(ctx)))
	others := p.createAccounts("others", 2)
	same()

	t.Log("The backup loses its place.")
	_, err := backup.ReleaseAll(ctx, p.Client)
	p.check(err)
	eventually(t, "the changes are gone", func() bool {
		_, err := p.Changes(ctx, &api.ChangesRequest{Table: "others", Backup: &api.BackupRead{}})
		return errors.Is(err, client.ErrInvalid)
	})
	_, err = others.Delete(ctx, client.Fields{"id": 0})
	p.check(err)
	same()
	p.warned("restored again")

	t.Log("A record that has come due stays until the promotion, and the feed begins there.")
	p.check(others.KeepChanges(ctx, client.Retention{Age: time.Hour}))
	due := time.Now().Add(2 * time.Second)
	p.put("others", client.Fields{"id": 7, "until": due.Unix()})
	p.catchUp()
	want := s.read("others")
	eventually(t, "it expires in the first cluster", func() bool { return len(p.read("others")) == 1 })
	s.has("others", want)
	_, err = p.promote(backup.PromoteOptions{})
	s.check(err)
	eventually(t, "it expires after the promotion", func() bool { return len(s.read("others")) == 1 })
	page, err := s.Changes(ctx, &api.ChangesRequest{Table: "others", WaitMs: 10_000})
	if err != nil || len(page.Changes) != len(want)-1 {
		t.Errorf("the feed has %v: %v", page.GetChanges(), err)
	}
}

// rotate passes the addresses of some accounts on by one, by way of a spare one.
func (r rig) rotate(first, count int) {
	had := r.read("accounts")
	r.put("accounts", account{first, "spare", ""})
	for id := first + 1; id < first+count; id++ {
		r.put("accounts", account{id, had[id-1].Email, ""})
	}
	r.put("accounts", account{first, had[first+count-1].Email, ""})
}

func TestAStandbyHandsOverUniqueValues(t *testing.T) {
	p := smallPair(t)
	for id := 10; id < 150; id++ {
		p.put("accounts", account{id, fmt.Sprint(id, "@accounts"), ""})
	}
	p.follow(p.place, backup.FollowOptions{})
	p.catchUp()
	build := func() api.BuildID { return p.standby.view().TableNamed("accounts").Indexes[0].Build }
	first := build()

	t.Log("Rings that fit a transaction, and a long chain, keep the index.")
	p.rotate(0, 2)
	p.rotate(2, api.MaxTransaction)
	p.catchUp()
	had := p.read("accounts")
	p.put("accounts", account{0, "new", ""})
	for id := 1; id < 150; id++ {
		p.put("accounts", account{id, had[id-1].Email, ""})
	}
	p.catchUp()
	if p.standby.has("accounts", p.read("accounts")); build() != first {
		t.Error("the index was built again")
	}

	t.Log("A larger ring does not, and the promotion waits for the new one.")
	p.rotate(0, api.MaxTransaction+1)
	p.catchUp()
	p.warned("built again")
	_, err := p.promote(backup.PromoteOptions{})
	p.check(err)
	p.standby.has("accounts", p.read("accounts"))
	if _, err = p.standby.Table("accounts").Put(t.Context(), account{999, "new", ""}); !errors.Is(err, client.ErrDuplicate) {
		t.Errorf("a second owner got %v", err)
	}
}

// reads counts how often each file of changes is read.
type reads struct {
	store.Store
	files, calls atomic.Int64
	seen         sync.Map
}

func (r *reads) Get(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	if strings.Contains(name, "/changes-") {
		r.calls.Add(1)
		if _, again := r.seen.LoadOrStore(name, true); !again {
			r.files.Add(1)
		}
	}
	return r.Store.Get(ctx, name, maxBytes)
}

func TestAStandbyReadsALongBacklogOnce(t *testing.T) {
	p := smallPair(t)
	options := backup.FollowOptions{MemoryBytes: 32 << 10}
	stop := p.follow(p.place, options)
	p.catchUp()
	p.check(stop())
	build := p.standby.view().TableNamed("accounts").Indexes[0].Build
	for range 30 {
		p.rotate(0, 10)
		p.cut()
	}
	counted := &reads{Store: p.place}
	p.follow(counted, options)
	p.catchUp()
	p.standby.has("accounts", p.read("accounts"))
	if files, calls := counted.files.Load(), counted.calls.Load(); files < 30 || calls > 2*files {
		t.Errorf("it read %d files %d times", files, calls)
	}
	if p.standby.view().TableNamed("accounts").Indexes[0].Build != build {
		t.Error("the index was built again")
	}
}

// withheld fails to read the files of one table.
type withheld struct {
	store.Store
	table string
}

func (w withheld) Get(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	if strings.HasPrefix(name, "table-"+w.table+"/changes") {
		return nil, errFaulty
	}
	return w.Store.Get(ctx, name, maxBytes)
}

func TestAPromotionEndsACutThatTheFollowerLeftInPart(t *testing.T) {
	p := smallPair(t)
	ctx, s := t.Context(), p.standby
	p.createAccounts("others", 1)
	p.cut()
	stop := p.follow(withheld{p.place, "others"}, backup.FollowOptions{})
	p.catchUp()
	_, err := p.Atomically(ctx, client.Put(account{1, "a", "both"}).In("accounts"), client.Put(account{1, "b", "both"}).In("others"))
	p.check(err)
	p.cut()
	p.warned(errFaulty.Error())
	eventually(t, "the standby has half of the transaction", func() bool { return s.read("accounts")[1].Note == "both" })
	if p.check(stop()); maps.Equal(s.read("others"), p.read("others")) {
		t.Fatal("the standby has all of it")
	}
	_, err = p.promote(backup.PromoteOptions{WithoutBackup: true})
	s.refused(err, "--accept-partial-cut")
	_, err = p.promote(backup.PromoteOptions{FollowOptions: backup.FollowOptions{Place: t.TempDir()}})
	s.refused(err, "there is no backup")

	p.put("others", account{2, "later", ""})
	p.cut()
	promoted, err := p.promote(backup.PromoteOptions{})
	if s.check(err); promoted.Planned || promoted.At.UnixMicro() != p.backup.Manifest().ThroughUs {
		t.Errorf("it says %+v", promoted)
	}
	s.has("accounts", p.read("accounts"))
	s.has("others", p.read("others"))
}

// paused holds the first read of a file of changes until it is told to go on.
type paused struct {
	store.Store
	reached, resume chan struct{}
	once            sync.Once
}

func (p *paused) Get(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	if strings.Contains(name, "/changes-") {
		p.once.Do(func() {
			close(p.reached)
			select {
			case <-p.resume:
			case <-ctx.Done():
			}
		})
	}
	return p.Store.Get(ctx, name, maxBytes)
}

func TestAFollowerThatWakesAfterAnotherHasTakenOverUndoesNothing(t *testing.T) {
	p := smallPair(t)
	slow, ended := &paused{Store: p.place, reached: make(chan struct{}), resume: make(chan struct{})}, make(chan error, 1)
	var served atomic.Bool
	go func() {
		ended <- backup.Follow(t.Context(), p.standby.Client, slow, backup.FollowOptions{Reached: func(time.Time) { served.Store(true) }})
	}()
	eventually(t, "the standby serves", served.Load)
	p.put("accounts", account{1, "a", "earlier"})
	p.cut()
	<-slow.reached
	p.put("accounts", account{1, "a", "later"})
	p.follow(p.place, backup.FollowOptions{})
	p.catchUp()
	if close(slow.resume); !errors.Is(<-ended, backup.ErrTakenOver) {
		t.Error("the first follower has not ended as one that was taken over")
	}
	p.standby.has("accounts", p.read("accounts"))
}

func TestAStandbyWhoseDisksAreSetBackIsNotPromotedWithLess(t *testing.T) {
	p := smallPair(t)
	ctx, s := t.Context(), p.standby
	stop := p.follow(p.place, backup.FollowOptions{})
	p.catchUp()
	putBack := s.copyDisks()
	p.put("accounts", account{1, "a", "lost on the standby"})
	p.catchUp()
	p.check(stop())
	step := &api.StandbyStep{Follower: s.view().Role().Following.Follower}
	noted, err := s.StepStandby(ctx, step)
	p.check(err)

	t.Log("The shards go back, and the catalog is as if it came from a later copy.")
	putBack()
	step.CutUs, step.Tokens, step.TokensOfUs = p.backup.Manifest().ThroughUs, noted.Tokens, noted.TokensOfUs
	eventually(t, "the catalog is up", func() bool {
		_, err := s.StepStandby(ctx, step)
		return err == nil
	})
	_, err = p.promote(backup.PromoteOptions{WithoutBackup: true})
	s.refused(err, "has lost writes")
	_, err = p.promote(backup.PromoteOptions{})
	s.check(err)
	s.has("accounts", p.read("accounts"))
}

// The catalog's disks may be older than the shards', and know nothing of a cut of which those have a part.
func TestAStandbyWhoseCatalogMayBeSetBackIsNotPromotedWithoutItsBackup(t *testing.T) {
	p := smallPair(t)
	stop := p.follow(p.place, backup.FollowOptions{})
	p.catchUp()
	p.check(stop())
	p.standby.copyDisks()() // To the catalog, that is the same.
	_, err := p.promote(backup.PromoteOptions{WithoutBackup: true})
	p.refused(err, "may have a part of a later one")

	p.reachedUs.Store(0)
	stop = p.follow(p.place, backup.FollowOptions{})
	eventually(t, "the follower has taken a step", func() bool { return p.reachedUs.Load() != 0 })
	p.check(stop())
	_, err = p.promote(backup.PromoteOptions{WithoutBackup: true})
	p.check(err)
}

// A caller's clock may be 15 s fast, so its id can be later than the promotion.
func TestATransactionThatIsRetriedAcrossAPromotionIsNotMadeTwice(t *testing.T) {
	p := smallPair(t)
	p.follow(p.place, backup.FollowOptions{})
	p.catchUp()
	fields, _ := record.Marshal(account{1, "a", ""})
	req := &api.TransactRequest{
		Writes: []*api.WriteRequest{{Table: "accounts", Fields: fields}}, RequestId: schema.NewRequestID(time.Now().Add(14*time.Second), 1).Bytes(),
	}
	_, err := p.Transact(t.Context(), req)
	p.check(err)
	p.cut()
	_, err = p.promote(backup.PromoteOptions{})
	p.check(err)
	req.Retry = true
	if _, err = p.standby.Transact(t.Context(), req); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("the retry gave %v", err)
	}
}

func TestADemotionCanBeUndone(t *testing.T) {
	p := smallPair(t)
	ctx := t.Context()
	stop := p.follow(p.place, backup.FollowOptions{})
	p.catchUp()
	p.check(stop())
	_, err := backup.Demote(ctx, p.Client, p.place, p.place.String(), backup.Options{})
	p.check(err)
	_, err = p.Table("accounts").Put(ctx, account{1, "a", ""})
	p.refused(err, "has been demoted")
	p.refused(p.Table("more").Create(ctx, client.TableSpec{Key: []string{"id"}}), "has been demoted")
	retry := &api.WriteRequest{Table: "accounts", RequestId: client.NewRequestID(), Retry: true}
	retry.Fields, _ = record.Marshal(account{1, "a", ""})
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if _, err = p.Write(brief, retry); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("a retry of a write that the other cluster may have made gave %v", err)
	}

	t.Log("The backup makes no further cut.")
	want := p.read("accounts")
	_, err = backup.Promote(ctx, p.Client, backup.PromoteOptions{Open: store.Open})
	p.check(err)
	p.put("accounts", account{1, "a", ""})
	promoted, err := p.promote(backup.PromoteOptions{})
	if p.check(err); promoted.Planned {
		t.Error("the promotion passes for a planned one")
	}
	p.standby.has("accounts", want)
}

func newSecureRig(t *testing.T) rig {
	cluster := localtest.Start(t, local.Config{Nodes: 1, TLS: true})
	c, err := client.Dial(t.Context(), client.Config{Addresses: cluster.Addresses(), TLS: cluster.TLS(), Timeout: time.Minute})
	rig{TB: t}.check(err)
	t.Cleanup(func() { c.Close() })
	return rig{t, c, cluster}
}

func (r rig) alter(req *api.AlterRequest) {
	r.Helper()
	_, err := r.Alter(r.Context(), req)
	r.check(err)
}

func (r rig) createKey(name string) (secret string) {
	secret = auth.NewSecret()
	key := &api.APIKey{Name: name, Hash: auth.Hash(secret), Grants: []*api.Grant{{Table: "accounts", Right: api.Grant_READ}}}
	r.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateApiKey{CreateApiKey: key}})
	return secret
}

func (r rig) revoke(name string) {
	r.alter(&api.AlterRequest{Change: &api.AlterRequest_RevokeApiKey{RevokeApiKey: name}})
}

func (r rig) takesKeys(want bool, secrets ...string) {
	r.Helper()
	for i, secret := range secrets {
		eventually(r, fmt.Sprint("key ", i, " is taken: ", want), func() bool {
			config := r.cluster.TLS()
			config.Certificates, config.GetClientCertificate = nil, nil
			c, err := client.Dial(r.Context(), client.Config{Addresses: r.cluster.Addresses(), TLS: config, APIKey: secret})
			if err == nil {
				defer c.Close()
				if keys, _ := c.APIKeysForBackup(r.Context()); len(keys) > 0 {
					r.Fatal("a reader is told the keys' hashes")
				}
				_, err = c.Table("accounts").Get(r.Context(), client.Fields{"id": 1}, &account{})
			}
			return want && err == nil || !want && errors.Is(err, client.ErrUnauthenticated)
		})
	}
}

func TestAPIKeysAndTheirRevocationsComeAlong(t *testing.T) {
	t.Parallel()
	p := newPair(t, newSecureRig(t), newSecureRig(t))
	s := p.standby
	own, namesake, old, leaked := s.createKey("app"), p.createKey("app"), p.createKey("old"), p.createKey("leaked")
	p.follow(p.place, backup.FollowOptions{})
	p.catchUp()
	s.takesKeys(true, own, namesake, old, leaked)

	p.revoke("old")
	s.revoke("leaked")
	later := p.createKey("later")
	p.catchUp()
	s.takesKeys(true, own, namesake, later)
	s.takesKeys(false, old, leaked)

	t.Log("A suspension comes along, and so does its end.")
	p.alter(&api.AlterRequest{Change: &api.AlterRequest_SuspendApiKeys{SuspendApiKeys: true}})
	p.catchUp()
	s.takesKeys(false, namesake, later)
	for _, name := range []string{"app", "later"} {
		p.alter(&api.AlterRequest{Change: &api.AlterRequest_EnableApiKey{EnableApiKey: name}})
	}
	p.catchUp()
	s.takesKeys(true, own, namesake, later)

	t.Log("The first cluster becomes the standby, and loses the keys that the second has revoked.")
	_, err := backup.Demote(t.Context(), p.Client, p.place, p.place.String(), backup.Options{})
	p.check(err)
	_, err = p.promote(backup.PromoteOptions{})
	p.check(err)
	s.revoke("later")
	back := &pair{rig: s, standby: p.rig, place: p.folder()}
	back.backup = s.open(back.place)
	back.cut()
	back.follow(back.place, backup.FollowOptions{})
	back.catchUp()
	p.takesKeys(true, own, namesake)
	p.takesKeys(false, old, leaked, later)
}
