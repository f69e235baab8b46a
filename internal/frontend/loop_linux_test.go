package frontend

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/gateway"
	"github.com/ledgerline/ledgerline/internal/frontend/metrics"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/network/transport"
	"github.com/ledgerline/ledgerline/internal/wire"
	document "github.com/ledgerline/ledgerline/record"
)

// loopHost notes whether its last request came from a loop.
type loopHost struct {
	hostOfATable
	fromLoop atomic.Bool
}

func (h *loopHost) View() *topology.View {
	if strings.Contains(string(debug.Stack()), "httpconn.(*loan).read") {
		h.fromLoop.Store(true)
	}
	return h.view
}

// loopCaller has one connection by HTTP to a server whose loop serves it.
type loopCaller struct {
	*testing.T
	net.Conn
	replies *bufio.Reader
	server  *Server
	host    *loopHost
}

// onLoops runs a test with the shard on the gateway's own node, and with it on another.
func onLoops(t *testing.T, test func(loopCaller)) {
	for name, node := range map[string]api.NodeID{"local": 1, "remote": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, addresses := listenAndServe(t)
			runLoop(t, s)
			host, requests := &loopHost{}, metrics.NewRequests()
			ranges := []*api.Range{{Shard: 2}}
			indexes := []*api.Index{{
				Build: 1, Name: "new", State: api.Index_BUILDING, Ranges: ranges,
				Definition: &api.IndexDefinition{Partition: []string{"colour"}},
			}}
			host.view = new(topology.View).Apply(&api.Delta{
				Cluster: 7, Version: 1, Format: version.Format4, Nodes: []*api.Node{{Id: 1, Address: addresses[0]}},
				Tables: []*api.Table{{Id: 1, Name: "things", Key: []string{"id"}, Ranges: ranges, Indexes: indexes}},
				Shards: []*api.Shard{{Id: 2, Table: 1, PreferredLeader: 1, Members: []*api.Member{{Node: 1}}}},
			})
			own := gateway.New(gateway.Config{
				Node: node, Host: host, Dialer: &transport.Dialer{}, Memory: s.Memory, Requests: requests, Lanes: s.Transport,
			})
			defer own.Close()
			s.Attach(Backend{Host: host, Gateway: own, Requests: requests})
			conn, err := net.Dial("tcp", addresses[1])
			must(t, err)
			defer conn.Close()
			must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
			test(loopCaller{t, conn, bufio.NewReader(conn), s, host})
			awaitNothingHeld(t, s)
		})
	}
}

// send takes a path under the table, or the name of one of DynamoDB's operations.
func (c loopCaller) send(call, body string) {
	head := "POST /v1/tables/things/" + call + " HTTP/1.1"
	if call != strings.ToLower(call) {
		head = "POST / HTTP/1.1\r\nX-Amz-Target: DynamoDB_20120810." + call
	}
	_, err := fmt.Fprintf(c.Conn, "%s\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", head, len(body), body)
	must(c.T, err)
}

func (c loopCaller) reply() string {
	reply, err := http.ReadResponse(c.replies, nil)
	must(c.T, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	must(c.T, err)
	return fmt.Sprint(reply.StatusCode, " ", string(body))
}

// settle returns once the connection is on the loop.
func (c loopCaller) settle() {
	for c.host.fromLoop.Store(false); !c.host.fromLoop.Load(); c.reply() {
		c.send("get", "malformed")
	}
}

func (c loopCaller) awaitRequest() {
	eventually(c.T, "the request", func() bool { return len(c.host.abandoned()) > 0 })
}

func TestACallOnALoopIsAnsweredWhereverItMustWait(t *testing.T) {
	const key, item = `{"key": {"id": 1}}`, `{"TableName": "things", "Key": {"id": {"N": "1"}}}`
	const query = `{"TableName": "things", "KeyConditionExpression": "id = :v",
		"ExpressionAttributeValues": {":v": {"N": "1"}}}`
	small := document.Doc{}.With("id", document.Int(1))
	large := small.With("text", document.Text(strings.Repeat("x", 300_000)))
	got := func(doc []byte) *wire.Reply {
		return &wire.Reply{Result: &wire.Reply_Get{Get: &api.GetReply{Record: doc}}}
	}
	page := func(cursor string) *wire.Reply {
		return &wire.Reply{Result: &wire.Reply_Query{Query: &api.QueryReply{Records: [][]byte{small}, Cursor: cursor}}}
	}
	written := &wire.Reply{Result: &wire.Reply_Write{Write: &api.WriteReply{Version: 5}}}
	invalid := &wire.Reply{Error: api.Errorf(api.Error_INVALID, "it is bad")}
	onLoops(t, func(c loopCaller) {
		for _, call := range []struct {
			name, body, want string
			answers          []*wire.Reply
		}{
			{"get", key, `200 {"record":{"id":1}}`, []*wire.Reply{got(small)}},
			{"get", key, `xxx"}}`, []*wire.Reply{got(large)}},
			{"delete", key, `200 {"version":5`, []*wire.Reply{written}},
			{"delete", key, "it is bad", []*wire.Reply{invalid}},
			{"get", `{"key": {"other": 1}}`, "400 ", nil},
			{"query", `{"match": {"id": 1}, "count": true}`, `"count":0`, []*wire.Reply{page("more"), page("")}},
			{"GetItem", item, `200 {"Item":{"id":{"N":"1"}}}`, []*wire.Reply{got(small)}},
			{"GetItem", strings.Replace(item, "things", "others", 1), "ResourceNotFoundException", nil},
			{"GetItem", "{}", "ValidationException", nil},
			{"DeleteItem", item, "200 {}", []*wire.Reply{written}},
			{"DeleteItem", item, "ValidationException", []*wire.Reply{invalid}},
			{"Query", query, `200 {"Count":1,`, []*wire.Reply{page("")}},
			{"Query", query, `200 {"Count":2,`, []*wire.Reply{page("more"), page("")}},
		} {
			c.settle()
			c.send(call.name, call.body)
			for _, answer := range call.answers {
				c.awaitRequest()
				c.host.answerAllWith(answer)
			}
			if reply := c.reply(); !strings.Contains(reply, call.want) {
				c.Errorf("%s %s: got %.200s, want %s", call.name, call.body, reply, call.want)
			}
		}
	})
}

func TestACallOnALoopEndsAtItsTimeout(t *testing.T) {
	onLoops(t, func(c loopCaller) {
		c.settle()
		c.send("get", `{"key": {"id": 1}, "timeout_ms": 100}`)
		if reply := c.reply(); !strings.HasPrefix(reply, "503 ") {
			c.Errorf("got %s", reply)
		}
		eventually(c.T, "the tries to end", func() bool { c.host.answerAll(nil); return c.server.Memory.Used() == 0 })
	})
}

// The first query reads the catalog. The second makes a call of its own to the shard, and waits for that off the loop.
func TestAQueryOnALoopIsRefusedWhileItsIndexIsBeingBuilt(t *testing.T) {
	onLoops(t, func(c loopCaller) {
		for range 2 {
			c.settle()
			c.send("indexes/new/query", `{"match": {"colour": "red"}}`)
			if reply := c.reply(); !strings.Contains(reply, "index_not_ready") {
				c.Errorf("got %s", reply)
			}
		}
		eventually(c.T, "the tries to end", func() bool { c.host.answerAll(nil); return c.server.Memory.Used() == 0 })
	})
}

func TestHangingUpOnACallOnALoopAbandonsItAtTheShard(t *testing.T) {
	onLoops(t, func(c loopCaller) {
		c.settle()
		c.send("get", `{"key": {"id": 1}, "timeout_ms": 600000}`)
		c.awaitRequest()
		must(c.T, c.Close())
		eventually(c.T, "it to be abandoned", func() bool { return !slices.Contains(c.host.abandoned(), false) })
		c.host.answerAll(nil)
	})
}
