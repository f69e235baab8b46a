package load

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"time"
)

// sendRoughly makes a request in a way that HTTP allows and Go's client avoids: in two pieces, pipelined between
// other requests, or with a hang-up before the reply. The connection is closed when the request's context ends.
func (t *Table) sendRoughly(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", request.URL.Host)
	if err != nil {
		return nil, err
	}
	hangUp := func() { _ = conn.Close() }
	context.AfterFunc(ctx, hangUp)
	var text bytes.Buffer
	if err := request.Write(&text); err != nil {
		return nil, err
	}
	// No record has this key, so its reply would break a rule if it came in the place of one that has found a record.
	const key = `{"key": {"owner": "nobody", "id": 0}}`
	filler := fmt.Appendf(nil, "POST /v1/tables/%s/get HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s",
		t.Name, request.URL.Host, len(key), key)
	replies := bufio.NewReader(conn)

	// A node treats a connection differently once that has carried a get. A failed write shows at the next read.
	_, _ = conn.Write(filler)
	if err := skipReplies(replies, 1); err != nil {
		return nil, err
	}
	ahead := rand.N(2)
	all := slices.Concat(bytes.Repeat(filler, ahead), text.Bytes(), bytes.Repeat(filler, rand.N(2)))
	cut := pick(rand.N(len(all)), ahead*len(filler), len(all))
	_, _ = conn.Write(all[:cut])
	Rest(ctx, pick(100*time.Microsecond, 20*time.Millisecond))
	_, _ = conn.Write(all[cut:])
	if oneIn(5) {
		time.AfterFunc(rand.N(2*time.Millisecond), hangUp)
	}
	if err := skipReplies(replies, ahead); err != nil {
		return nil, err
	}
	return http.ReadResponse(replies, request)
}

func skipReplies(replies *bufio.Reader, count int) error {
	for range count {
		response, err := http.ReadResponse(replies, nil)
		if err != nil {
			return err
		}
		if err := response.Body.Close(); err != nil { // That reads the body to its end.
			return err
		}
	}
	return nil
}
