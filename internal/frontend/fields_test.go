package frontend

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
)

// The decoder takes each of these prefixes for a field, and goes on.
func TestAMessageWhoseFieldsCannotBeCountedIsRefusedUndecoded(t *testing.T) {
	_, host, address := serveClients(t)
	s, conn := startServer(t)
	s.Attach(Backend{Host: host}) // It has no gateway, so a query that got through would panic.
	for name, prefix := range map[string][]byte{
		"a number of over 32 bits": append(protowire.AppendVarint(nil, (1<<32+1000)<<3), 0),
		"a value of over 64 bits":  slices.Concat(protowire.AppendTag(nil, 1000, protowire.VarintType), bytes.Repeat([]byte{0x80}, 9), []byte{2}),
	} {
		query := append(prefix, emptyConditions(1<<16)...)
		must(t, new(api.QueryRequest).UnmarshalVTUnsafe(query))
		for _, message := range [][]byte{
			protowire.AppendBytes([]byte{1 << 3, 5, 2 << 3, 2, 8<<3 | 2}, query),
			protowire.AppendBytes(slices.Concat([]byte{1 << 3, 5, 2 << 3, 2}, prefix, []byte{8<<3 | 2}), emptyConditions(1<<16)),
		} {
			g := admitted(t, address)
			must(t, g.Send(message))
			if replies := g.ask(0); len(replies) != 1 || replies[0].Id != 5 || replies[0].Error.GetCode() != api.Error_INVALID {
				t.Fatalf("behind %s: got %v", name, replies)
			}
		}
		wantCode(t, conn.Invoke(t.Context(), api.Records_Query_FullMethodName, serialized(query), &api.QueryReply{}), api.Error_INVALID)
	}
}

func TestACallIsChargedForItsFieldsBeforeTheyAreDecoded(t *testing.T) {
	s, conn := startServer(t)
	s.Attach(Backend{Host: &heldHost{}})
	leaveRoom(s, 512<<10)
	const fields = 7000 // They come in some 20 KB, and take nearly 1 MB.
	reply := serveHTTP(t, s, http.MethodPost, "/v1/tables/t/indexes/x/query", `{"match": {}, "filter": [`+strings.Repeat("{},", fields)+"{}]}")
	if reply.Code != http.StatusTooManyRequests {
		t.Fatalf("got %d %.200s", reply.Code, reply.Body)
	}
	wantCode(t, conn.Invoke(t.Context(), api.Records_Query_FullMethodName, serialized(emptyConditions(fields)), &api.QueryReply{}), api.Error_OVERLOADED)
}
