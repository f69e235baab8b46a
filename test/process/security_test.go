package process

import (
	"crypto/tls"
	"encoding/base64"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// secured is a cluster with TLS, the tables "orders" and "accounts", and a key for each of some grants.
type secured struct {
	*local.Cluster
	// anonymous trusts the cluster, and has no certificate of its own.
	anonymous *tls.Config
	keys      map[string]string
}

func TestSecurity(t *testing.T) {
	t.Parallel()
	s := &secured{Cluster: localtest.Start(t, local.Config{TLS: true}), keys: map[string]string{}}
	s.anonymous = s.TLS()
	s.anonymous.Certificates = nil
	fill(t, connect(t, s.Cluster), "orders", 1)
	fill(t, connect(t, s.Cluster), "accounts", 1)
	for _, grant := range []string{"orders:read", "orders:write", "orders:admin", "*:read", "*:admin"} {
		s.keys[grant] = s.cli(t, "api-key", "create", strings.NewReplacer(":", "-", "*", "all").Replace(grant), grant)
	}
	t.Run("rights over HTTP", s.rightsOverHTTP)
	t.Run("rights over gRPC", s.rightsOverGRPC)
	t.Run("strangers", s.strangers)
	t.Run("calls between nodes", s.callsBetweenNodes)
	t.Run("revoking", s.revoking)
	t.Run("secrets", s.secrets)
	t.Run("a key for metrics", s.keyForMetrics)
	t.Run("other tables are hidden", s.otherTablesAreHidden)
	t.Run("batches, expiry and labels need their rights", s.dataOperations)
	t.Run("a transaction needs the rights of all its parts", s.transactions)
	t.Run("expiry", s.expiry)
	t.Run("audit", s.audit)
}

func (s *secured) cli(t *testing.T, args ...string) string {
	return strings.TrimSpace(run(t, s.command(t, args...)...).succeeds(t))
}

// command returns an operator's command line. A flag among the arguments overrides the usual one.
func (s *secured) command(t *testing.T, args ...string) []string {
	argv := append([]string{localtest.Binary(t)}, args...)
	for flag, value := range map[string]string{"--addr": s.Addresses()[0], "--certs": s.CertsDir(), "--timeout": "1m"} {
		if !slices.Contains(args, flag) {
			argv = append(argv, flag, value)
		}
	}
	return argv
}

func (s *secured) client(t *testing.T, key string) *client.Client {
	return dial(t, client.Config{Addresses: s.Addresses(), TLS: s.anonymous, APIKey: key})
}

func (s *secured) http(config *tls.Config, node int, call, body string, header ...string) (int, string) {
	method, path, _ := strings.Cut(call, " ")
	c := &http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone(), DisableKeepAlives: true}}
	return request(c, method, s.URL(s.Nodes()[node])+path, body, header...)
}

func (s *secured) grpc(t *testing.T, config *tls.Config) *grpc.ClientConn {
	conn, err := grpc.NewClient(s.Addresses()[0], grpc.WithTransportCredentials(grpcutil.Credentials(config)))
	must(t, err)
	t.Cleanup(func() { must(t, conn.Close()) })
	return conn
}

func want(t *testing.T, what string, err, kind error) {
	t.Helper()
	if e := grpcutil.FromStatus(err); e != nil {
		err = e
	}
	if !errors.Is(err, kind) {
		t.Errorf("%s: got %v, want %v", what, err, kind)
	}
}

func (s *secured) rightsOverHTTP(t *testing.T) {
	const readers, writers = "orders:read orders:write orders:admin *:read *:admin", "orders:write orders:admin *:admin"
	for _, c := range []struct{ call, body, allowed string }{
		{"POST /v1/tables/orders/get", `{"key": {"id": 0}}`, readers},
		{"POST /v1/tables/orders/scan", `{}`, readers},
		{"POST /v1/tables/orders/put", `{"record": {"id": 1}}`, writers},
		{"POST /v1/tables/orders/update", `{"key": {"id": 1}, "set": {"a": 1}}`, writers},
		{"PUT /v1/tables/orders/indexes/by_a", `{"partition": ["a"], "shards": 1}`, "orders:admin *:admin"},
		{"GET /v1/tables/orders/indexes/by_a", ``, readers},
		{"PUT /v1/tables/orders/changes", `{"keep_s": 60}`, "orders:admin *:admin"},
		{"POST /v1/tables/orders/changes", `{}`, readers},
		{"POST /v1/tables/accounts/get", `{"key": {"id": 0}}`, "*:read *:admin"},
		{"PUT /v1/tables/more", `{"key": ["id"], "shards": 1}`, "*:admin"},
		{"GET /v1/status", ``, "*:read *:admin"},
		{"GET /metrics", ``, "*:read *:admin"},
		{"GET /", ``, "*:read *:admin"},
		{"GET /debug/pprof/heap", ``, "*:admin"},
	} {
		for grant, key := range s.keys {
			wanted := http.StatusForbidden
			if strings.Contains(c.allowed, grant) {
				wanted = http.StatusOK
			}
			if code, text := s.http(s.anonymous, 1, c.call, c.body, "Authorization", "Bearer "+key); code != wanted {
				t.Errorf("%s with %s: got %d, want %d: %.200s", c.call, grant, code, wanted, text)
			}
		}
		for _, header := range []string{"", "Bearer llk_guessed"} {
			if code, _ := s.http(s.anonymous, 1, c.call, c.body, "Authorization", header); code != http.StatusUnauthorized {
				t.Errorf("%s with %q: got %d", c.call, header, code)
			}
		}
	}
	password := "Basic " + base64.StdEncoding.EncodeToString([]byte(":"+s.keys["*:read"]))
	for call, header := range map[string]string{"GET /healthz": "", "GET /readyz": "", "GET /v1/status": password} {
		if code, text := s.http(s.anonymous, 0, call, "", "Authorization", header); code != http.StatusOK {
			t.Errorf("%s: got %d: %s", call, code, text)
		}
	}
	if code, _ := s.http(s.TLS(), 0, "GET /v1/status", "", "Origin", "https://elsewhere.example"); code != http.StatusForbidden {
		t.Errorf("a page of another origin got %d", code)
	}
}

func (s *secured) rightsOverGRPC(t *testing.T) {
	ctx, reader := t.Context(), s.client(t, s.keys["orders:read"])
	check(t, reader, "orders", 1)
	_, err := reader.Table("orders").Put(ctx, row{ID: 2})
	want(t, "a reader's write", err, client.ErrForbidden)
	_, err = reader.Table("accounts").Get(ctx, row{}, &row{})
	want(t, "a read of another table", err, client.ErrForbidden)

	_, err = reader.Changes(ctx, &api.ChangesRequest{Table: "orders", Backup: &api.BackupRead{}})
	want(t, "a reader's backup", err, client.ErrForbidden)
	_, err = backup.ReleaseAll(ctx, reader) // It finds no hold, so only the filtered catalog gives the key away.
	want(t, "a backup's command that sees only some tables", err, client.ErrForbidden)
	stream, err := api.NewRecordsClient(s.grpc(t, s.anonymous)).Watch(
		metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+s.keys["orders:read"]), &api.ChangesRequest{Table: "accounts"})
	must(t, err)
	_, err = stream.Recv()
	want(t, "a stream of another table", grpcutil.FromStatus(err), client.ErrForbidden)

	owner := s.client(t, s.keys["orders:admin"])
	want(t, "dropping another table", owner.Table("accounts").Drop(ctx), client.ErrForbidden)
	_, err = owner.GiveUp(ctx, &api.GiveUpRequest{Nodes: []string{"n1"}})
	want(t, "giving up a node", err, client.ErrForbidden)
	_, err = owner.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_RevokeApiKey{RevokeApiKey: "all-admin"}})
	want(t, "revoking a key", err, client.ErrForbidden)
	whole, err := owner.Catalog(ctx)
	if err != nil || len(whole.ApiKeys) > 0 {
		t.Errorf("the catalog shows %d keys: %v", len(whole.ApiKeys), err)
	}

	// In the native protocol the shard decides, whichever table a request names.
	whole, err = connect(t, s.Cluster).Catalog(ctx)
	must(t, err)
	accounts, reply := whole.Tables[1].Ranges[0].Shard, &api.NativeReply{}
	conn, _ := s.openFramed(t, 0, framed.FromClient, s.anonymous, &api.NativeHello{Cluster: whole.Cluster, ApiKey: s.keys["orders:admin"]}, &api.NativeReply{})
	must(t, conn.SendHandshake(&api.NativeRequest{Shard: accounts, Scan: &api.ScanRequest{Table: "orders"}}))
	must(t, conn.ReceiveHandshake(reply))
	want(t, "a scan under another table's name", reply.Error, client.ErrForbidden)
}

func (s *secured) strangers(t *testing.T) {
	ctx := t.Context()
	for _, key := range []string{"", "llk_guessed"} {
		_, err := client.Dial(ctx, client.Config{Addresses: s.Addresses(), TLS: s.anonymous, APIKey: key, Timeout: waitTimeout})
		want(t, "dialling with key "+key, err, client.ErrUnauthenticated)
		want(t, "a framed connection with key "+key, s.handshake(t, s.anonymous, key), client.ErrUnauthenticated)
	}
	stream, err := grpc_reflection_v1.NewServerReflectionClient(s.grpc(t, s.anonymous)).ServerReflectionInfo(ctx)
	must(t, err)
	_, err = stream.Recv()
	want(t, "a stream without a key", err, client.ErrUnauthenticated)
	_, err = client.Dial(ctx, client.Config{Addresses: s.Addresses(), APIKey: s.keys["*:admin"]})
	want(t, "sending a key without TLS", err, client.ErrInvalid)

	dir := t.TempDir()
	run(t, localtest.Binary(t), "certs", "--dir", dir, "127.0.0.1").succeeds(t)
	foreign := asNode(t, dir)
	forged := s.TLS()
	forged.GetClientCertificate = foreign.GetClientCertificate
	for name, config := range map[string]*tls.Config{"no TLS": nil, "another CA": foreign, "a certificate from another CA": forged} {
		if _, err := wire.NewPeerClient(s.grpc(t, config)).Identify(ctx, &emptypb.Empty{}); err == nil || grpcutil.FromStatus(err) != nil {
			t.Errorf("with %s, the handshake did not fail: %v", name, err)
		}
		if err := s.handshake(t, config, s.keys["*:admin"]); err == nil || errors.As(err, new(*api.Error)) {
			t.Errorf("with %s, a framed connection's handshake did not fail: %v", name, err)
		}
	}
	if code := answers(s.Nodes()[0], "/healthz"); code == http.StatusOK {
		t.Error("plain HTTP is served")
	}
}

// handshake opens a client's framed connection, and returns why that failed.
func (s *secured) handshake(t *testing.T, config *tls.Config, key string) error {
	raw, err := net.Dial("tcp", s.Addresses()[0])
	must(t, err)
	conn, welcome := framed.Open(t.Context(), raw, framed.FromClient, s.Addresses()[0], config), &api.NativeReply{}
	if err := errors.Join(conn.SendHandshake(&api.NativeHello{ApiKey: key}), conn.ReceiveHandshake(welcome)); err != nil || welcome.Error == nil {
		return err
	}
	return welcome.Error
}

func (s *secured) callsBetweenNodes(t *testing.T) {
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+s.keys["*:admin"])
	for name, config := range map[string]*tls.Config{"an API key": s.anonymous, "the admin's certificate": s.TLS()} {
		conn := s.grpc(t, config)
		for _, method := range wire.Peer_ServiceDesc.Methods {
			err := conn.Invoke(ctx, "/"+wire.Peer_ServiceDesc.ServiceName+"/"+method.MethodName, &emptypb.Empty{}, &emptypb.Empty{})
			want(t, method.MethodName+" with "+name, err, client.ErrForbidden)
		}
		if s.welcomes(t, config) {
			t.Errorf("a connection for frames is answered with %s", name)
		}
	}
	if !s.welcomes(t, asNode(t, s.CertsDir())) {
		t.Error("a connection for frames is not answered with a node's certificate")
	}
}

// asNode returns the settings with which a node on loopback dials.
func asNode(t *testing.T, dir string) *tls.Config {
	own, err := certs.LoadNode(dir, "127.0.0.1")
	must(t, err)
	return own.Dialling()
}

// welcomes reports whether an empty Hello gets any answer.
func (s *secured) welcomes(t *testing.T, config *tls.Config) bool {
	conn, err := net.Dial("tcp", s.Addresses()[0])
	must(t, err)
	defer conn.Close()
	_, err = conn.Write([]byte("L"))
	must(t, err)
	config = config.Clone()
	config.ServerName = "localhost"
	secured := tls.Client(conn, config)
	_, _ = secured.Write(make([]byte, 4))
	n, _ := secured.Read(make([]byte, 1))
	return n > 0
}

func (s *secured) revoking(t *testing.T) {
	key := s.cli(t, "api-key", "create", "brief", "orders:read")
	c := s.client(t, key)
	check(t, c, "orders", 1)
	s.cli(t, "api-key", "revoke", "brief")
	_, err := c.Table("orders").Get(t.Context(), row{}, &row{})
	want(t, "a read on an open stream", err, client.ErrUnauthenticated)
	for i := range s.Nodes() {
		if code, _ := s.http(s.anonymous, i, "GET /v1/tables", "", "Authorization", "Bearer "+key); code != http.StatusUnauthorized {
			t.Errorf("node %d gives %d", i, code)
		}
	}
	if listed := s.cli(t, "api-key", "list"); strings.Contains(listed, "brief") || !strings.Contains(listed, "orders:write") {
		t.Errorf("the keys are:\n%s", listed)
	}
}

// secrets looks for records in refusals, logs and metrics, and for keys on disk.
func (s *secured) secrets(t *testing.T) {
	const email, otherID = "someone@example.com", "770077007"
	ctx, accounts := t.Context(), connect(t, s.Cluster).Table("accounts")
	must(t, accounts.Index("by_email").Create(ctx, client.IndexSpec{Partition: []string{"email"}, Unique: true, Shards: 1}))
	must(t, accounts.Index("by_email").AwaitReady(ctx, nil))
	_, err := accounts.Put(ctx, row{ID: 770077007, Email: email})
	must(t, err)
	_, err = accounts.Put(ctx, row{ID: 5, Email: email})
	if !errors.Is(err, client.ErrDuplicate) || strings.Contains(err.Error(), otherID) {
		t.Errorf("the second owner got %v", err)
	}
	for i, n := range s.Nodes() {
		_, metrics := s.http(s.TLS(), i, "GET /metrics", "")
		if shown := metrics + logOf(n); strings.Contains(shown, email) || strings.Contains(shown, `"`+otherID) || strings.Contains(shown, "llk_") {
			t.Errorf("%s shows a record or a key in its log or its metrics", n.Name)
		}
		must(t, filepath.WalkDir(n.Dir, func(path string, _ fs.DirEntry, _ error) error {
			if data, _ := os.ReadFile(path); strings.Contains(string(data), s.keys["*:admin"]) {
				t.Errorf("%s holds a secret", path)
			}
			return nil
		}))
	}
}

// The keys are in each node's copy of the catalog, which is on its disk.
func TestKeysWorkWhileTheCatalogIsDown(t *testing.T) {
	t.Parallel()
	s := &secured{Cluster: localtest.Start(t, local.Config{TLS: true, Args: localtest.BriefStops})}
	key := s.cli(t, "api-key", "create", "operator", "*:read")
	eventually(t, "the key to be saved", func() bool {
		view, _ := os.ReadFile(filepath.Join(s.Nodes()[2].Dir, "view"))
		return strings.Contains(string(view), "operator")
	})
	s.Kill(0)
	s.Kill(1)
	restart(t, s.Cluster, 2)
	eventually(t, "status", func() bool {
		code, text := s.http(s.TLS(), 2, "GET /v1/status", "", "Authorization", "Bearer "+key)
		return code == http.StatusOK && strings.Contains(text, `"catalog_up":false`)
	})
}
