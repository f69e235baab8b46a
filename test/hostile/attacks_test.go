package hostile

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/bench/usage"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
	"github.com/ledgerline/ledgerline/record"
)

// An attack sets attackers going. They are dealt out to the nodes, and each repeats its act until the context ends.
type attack struct {
	name  string
	begin func(*target, repeater)
}

type repeater func(attackers int, act func(context.Context, local.Node))

var attacks = []attack{
	{"strangers_send_endless_messages", func(c *target, repeat repeater) {
		repeat(6, func(ctx context.Context, node local.Node) { c.sendEndlessMessages(ctx, node, healthCheck, "") })
	}},
	{"strangers_hold_connections", func(c *target, repeat repeater) {
		repeat(900, func(ctx context.Context, node local.Node) {
			if conn, frames := c.dialHTTP2(ctx, node); conn != nil {
				_ = frames.WriteHeaders(call(1, "/grpc.health.v1.Health/Watch", ""))
				_ = frames.WriteData(1, true, make([]byte, 5))
				_, _ = io.Copy(io.Discard, conn)
				_ = conn.Close()
			}
		})
	}},
	{"a_key_sends_endless_messages", func(c *target, repeat repeater) {
		_, secret := c.key("orders", api.Grant_READ)
		repeat(6, func(ctx context.Context, node local.Node) {
			c.sendEndlessMessages(ctx, node, api.Records_Get_FullMethodName, secret)
		})
	}},
	{"a_key_without_rights_sends_costly_messages", func(c *target, repeat repeater) {
		_, secret := c.key("nothing", api.Grant_READ)
		for _, conditions := range []int{4_000_000, 1_000_000, 4000} {
			query := bytes.Repeat([]byte{10<<3 | 2, 0}, conditions)
			message := frame(protowire.AppendBytes([]byte{2 << 3, 2, 8<<3 | 2}, query))
			repeat(3, func(ctx context.Context, node local.Node) { c.flood(ctx, node, secret, message) })
		}
	}},
	{"forged_tokens", func(c *target, repeat repeater) {
		_, secret := c.key("orders", api.Grant_READ)
		query := &api.QueryRequest{Match: record.Doc{}.With("merchant", record.Int(shopMerchant)), Tokens: []string{c.forgedToken()}}
		message, _ := (&api.NativeRequest{Shard: c.merchantShard(), TimeoutMs: 60_000, Query: query}).MarshalVT()
		leader := c.leaderOf(c.merchantShard())
		repeat(1, func(ctx context.Context, _ local.Node) {
			c.flood(ctx, leader, secret, bytes.Repeat(frame(message), 100))
		})
	}},
	{"abandoned_large_queries", func(c *target, repeat repeater) {
		_, secret := c.key("orders", api.Grant_READ)
		condition := fmt.Sprintf(`{"field": "f", "op": "ne", "value": %q}`, strings.Repeat("x", 400_000))
		body := fmt.Sprintf(`{"match": {"merchant": 1}, "timeout_ms": 180000, "tokens": [%q], "filter": [%s]}`,
			c.forgedToken(), strings.Join(slices.Repeat([]string{condition}, 5), ","))
		web := c.web()
		repeat(3, func(ctx context.Context, node local.Node) {
			ctx, hangUp := context.WithTimeout(ctx, 300*time.Millisecond)
			defer hangUp()
			c.query(ctx, web, node, secret, body)
		})
	}},
	{"full_pages_of_large_records", func(c *target, repeat repeater) {
		_, secret := c.key("orders", api.Grant_READ)
		web := c.web()
		repeat(100, func(ctx context.Context, node local.Node) {
			c.query(ctx, web, node, secret, fmt.Sprintf(`{"match": {"merchant": %d}, "full": true, "timeout_ms": 60000}`, largeMerchant))
		})
	}},
	{"pipelined_scans_of_large_records", func(c *target, repeat repeater) { c.floodWithScans(repeat, false) }},
	{"scans_that_a_node_forwards_to_itself", func(c *target, repeat repeater) { c.floodWithScans(repeat, true) }},
	{"an_admin_asks_for_too_many_shards", func(c *target, repeat repeater) {
		_, secret := c.key("scratch", api.Grant_ADMIN)
		table := c.dial(client.Config{TLS: c.anonymous, APIKey: secret}).Table("scratch")
		repeat(1, func(ctx context.Context, _ local.Node) {
			if table.Create(ctx, client.TableSpec{Key: []string{"id"}, Shards: 1024}) == nil {
				c.Error("the table was made")
			}
			time.Sleep(10 * time.Millisecond)
		})
	}},
}

// wideTable is about the costliest schema that one small node accepts. It takes long to make, so only the benchmark does.
var wideTable = attack{"an_admin_keeps_a_wide_table", func(c *target, repeat repeater) {
	_, secret := c.key("scratch", api.Grant_ADMIN)
	table := c.dial(client.Config{TLS: c.anonymous, APIKey: secret}).Table("scratch")
	must(c, table.Create(c.Context(), client.TableSpec{Key: []string{"id"}, Shards: 300}))
	must(c, table.Index("wide").Create(c.Context(), client.IndexSpec{Partition: []string{"a"}, Shards: 112}))
	must(c, table.Index("wide").AwaitReady(c.Context(), nil))
	repeat(1, func(ctx context.Context, _ local.Node) {
		<-ctx.Done()
		if err := table.Drop(c.Context()); err != nil {
			c.Error(err)
		}
	})
}}

const healthCheck = "/grpc.health.v1.Health/Check"

func (c *target) readCatalog() {
	conn, err := grpc.NewClient(c.Addresses()[0], grpc.WithTransportCredentials(grpcutil.Credentials(c.TLS())))
	must(c, err)
	defer conn.Close()
	c.catalog, err = api.NewAdminClient(conn).Catalog(c.Context(), &api.CatalogRequest{Fresh: true})
	must(c, err)
}

func (c *target) forgedToken() string {
	table := c.catalog.Tables[0]
	return token.Encode(c.catalog.Cluster, table.Id, table.Ranges[0].Shard, 0, 1<<60)
}

func (c *target) merchantShard() api.ShardID {
	indexes := c.catalog.Tables[0].Indexes
	return indexes[slices.IndexFunc(indexes, func(x *api.Index) bool { return x.Name == "by_merchant" })].Ranges[0].Shard
}

func (c *target) leaderOf(shard api.ShardID) local.Node {
	status, err := c.operator.Status(c.Context(), &api.StatusRequest{})
	must(c, err)
	leader := status.Shards[slices.IndexFunc(status.Shards, func(s *api.ShardStatus) bool { return s.Shard.Id == shard })].Leader
	for _, n := range status.Nodes {
		if n.Node.Id == leader {
			return c.Nodes()[slices.IndexFunc(c.Nodes(), func(l local.Node) bool { return l.Name == n.Node.Name })]
		}
	}
	return c.Nodes()[0]
}

// connect returns a connection with TLS that ends with the context, or nil.
func (c *target) connect(ctx context.Context, address string, first []byte, protocols ...string) net.Conn {
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		time.Sleep(10 * time.Millisecond)
		return nil
	}
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	_, _ = raw.Write(first)
	config := c.anonymous.Clone()
	config.ServerName, _, _ = net.SplitHostPort(address)
	config.NextProtos = protocols
	return tls.Client(raw, config)
}

func (c *target) dialHTTP2(ctx context.Context, node local.Node) (net.Conn, *http2.Framer) {
	conn := c.connect(ctx, node.GRPC, nil, "h2")
	if conn == nil {
		return nil, nil
	}
	_, _ = io.WriteString(conn, http2.ClientPreface)
	frames := http2.NewFramer(conn, nil)
	_ = frames.WriteSettings()
	return conn, frames
}

func call(stream uint32, method, secret string) http2.HeadersFrameParam {
	var block bytes.Buffer
	fields := hpack.NewEncoder(&block)
	for _, f := range [][2]string{
		{":method", "POST"}, {":scheme", "https"}, {":authority", "node"}, {":path", method},
		{"content-type", "application/grpc"}, {"authorization", "Bearer " + secret},
	} {
		_ = fields.WriteField(hpack.HeaderField{Name: f[0], Value: f[1], Sensitive: true})
	}
	return http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndHeaders: true}
}

// sendEndlessMessages sends all but the end of a large message on each of many streams, and then keeps the connection.
func (c *target) sendEndlessMessages(ctx context.Context, node local.Node, method, secret string) {
	const streams, pieces, pieceBytes = 256, 128, 16 << 10
	conn, frames := c.dialHTTP2(ctx, node)
	if conn == nil {
		return
	}
	defer conn.Close()
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() { _, _ = io.Copy(io.Discard, conn) })
	piece := make([]byte, pieceBytes)
	for stream := uint32(1); stream < 2*streams; stream += 2 {
		_ = frames.WriteHeaders(call(stream, method, secret))
		_ = frames.WriteData(stream, false, binary.BigEndian.AppendUint32([]byte{0}, pieces*pieceBytes))
		time.Sleep(time.Millisecond) // for the node to widen the stream's window
		for range pieces - 1 {
			if frames.WriteData(stream, false, piece) != nil {
				return
			}
		}
	}
}

func frame(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(message))), message...)
}

func (c *target) dialFramed(ctx context.Context, node local.Node, secret string) net.Conn {
	conn := c.connect(ctx, node.GRPC, []byte{framed.FromClient})
	if conn != nil {
		hello, _ := (&api.NativeHello{Cluster: c.catalog.Cluster, ApiKey: secret}).MarshalVT()
		_, _ = conn.Write(frame(hello))
		_, _ = io.ReadFull(conn, make([]byte, 4)) // An empty reply lets it in.
	}
	return conn
}

// flood sends some bytes over and over on a framed connection, as fast as the node takes them.
func (c *target) flood(ctx context.Context, node local.Node, secret string, messages []byte) {
	conn := c.dialFramed(ctx, node, secret)
	if conn == nil {
		return
	}
	var reader sync.WaitGroup
	defer reader.Wait()
	defer conn.Close()
	reader.Go(func() { _, _ = io.Copy(io.Discard, conn) })
	for {
		if _, err := conn.Write(messages); err != nil {
			return
		}
	}
}

// floodWithScans asks every node, of which one leads the shard.
func (c *target) floodWithScans(repeat repeater, forwarded bool) {
	_, secret := c.key("orders", api.Grant_READ)
	repeat(len(c.Nodes()), func(ctx context.Context, node local.Node) {
		scan := &api.NativeRequest{Shard: c.catalog.Tables[0].Ranges[0].Shard, TimeoutMs: 60_000, Scan: &api.ScanRequest{Table: "orders"}}
		if forwarded {
			scan.NextHop = c.catalog.Nodes[slices.IndexFunc(c.catalog.Nodes, func(n *api.Node) bool { return n.Name == node.Name })].Id
		}
		message, _ := scan.MarshalVT()
		c.flood(ctx, node, secret, bytes.Repeat(frame(message), 1000))
	})
}

func (c *target) web() *http.Client {
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: c.anonymous.Clone(), MaxIdleConnsPerHost: 100}}
	c.Cleanup(web.CloseIdleConnections)
	return web
}

// query does not wait when it is told to.
func (c *target) query(ctx context.Context, web *http.Client, node local.Node, secret, body string) {
	req, _ := http.NewRequestWithContext(ctx, http.MethodPost, c.URL(node)+"/v1/tables/orders/indexes/by_merchant/query", strings.NewReader(body))
	req.Header.Set("Authorization", "Bearer "+secret)
	if reply, err := web.Do(req); err == nil {
		_, _ = io.Copy(io.Discard, reply.Body)
		_ = reply.Body.Close()
	}
}

// awaitNothingHeld fails unless the nodes give back all that the attackers held, well before their requests' deadlines.
func (c *target) awaitNothingHeld() {
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS(), DisableKeepAlives: true}}
	var urls []string
	for _, node := range c.Nodes() {
		urls = append(urls, c.URL(node))
	}
	// The scrapes themselves hold this much at most.
	const scrapes = 3 * 64 << 10
	for deadline := time.Now().Add(45 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		held := usage.Scrape(web, urls).Sum("ledgerline_client_memory_bytes")
		if held > 0 && held <= scrapes {
			return
		}
		if time.Now().After(deadline) {
			c.Fatalf("%v bytes are held for clients that have gone", held)
		}
	}
}

func (c *target) revokingClosesConnections() {
	name, secret := c.key("orders", api.Grant_READ)
	ctx, node := c.Context(), c.Nodes()[0]
	overGRPC, frames := c.dialHTTP2(ctx, node)
	must(c, frames.WriteHeaders(call(1, grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName, secret)))
	must(c, frames.WriteData(1, false, []byte{0, 0, 0, 0, 2, 7<<3 | 2, 0})) // It asks for the list of services.
	for replies := http2.NewFramer(nil, overGRPC); ; {
		reply, err := replies.ReadFrame()
		must(c, err)
		if reply.Header().Type == http2.FrameData {
			break
		}
	}
	overHTTP := c.connect(ctx, node.HTTP, nil)
	_, err := fmt.Fprintf(overHTTP, "GET /v1/tables HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n", secret)
	must(c, err)
	_, err = overHTTP.Read(make([]byte, 1))
	must(c, err)
	all := map[string]net.Conn{"gRPC": overGRPC, "HTTP": overHTTP, "framed": c.dialFramed(ctx, node, secret)}

	_, err = c.operator.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_RevokeApiKey{RevokeApiKey: name}})
	must(c, err)
	for kind, conn := range all {
		must(c, conn.SetDeadline(time.Now().Add(45*time.Second))) // An idle connection is kept for longer.
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			c.Errorf("a revoked key keeps its %s connection", kind)
		}
	}
}
