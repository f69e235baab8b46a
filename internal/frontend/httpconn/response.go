package httpconn

import (
	"bytes"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/ledgerline/ledgerline/internal/sys/bufpool"
	"github.com/ledgerline/ledgerline/internal/sys/task"
)

const (
	usualHeaderBytes = 512
	// A longer body is not copied to join its headers.
	maxJoinedBytes = 64 << 10
)

// response is an http.ResponseWriter that keeps nothing back: a reply counts against its caller's memory only while the handler runs.
type response struct {
	conn *conn
	// task is nil unless the call began on a loop.
	task   *task.Task
	header http.Header
	status int
	// Once the headers are sent, left is how much of the body is not.
	sent bool
	left int
	// last says that the connection ends with this reply.
	last bool
}

func (r *response) begin(c *conn, t *task.Task) {
	if r.header == nil {
		r.header = http.Header{}
	}
	clear(r.header)
	*r = response{conn: c, task: t, header: r.header}
}

func (r *response) Header() http.Header { return r.header }

func (r *response) WriteHeader(status int) {
	if r.status == 0 {
		r.status = status
	}
}

func (r *response) Write(body []byte) (n int, err error) {
	if r.task.Outcome() != task.Served {
		return len(body), nil // The call is served anew, or its connection ends.
	}
	if !r.sent {
		if len(body) <= maxJoinedBytes {
			n = len(body)
		}
		err = r.sendHeaders(body[:n])
	}
	if err == nil && n < len(body) {
		n, err = r.send(body)
	}
	r.left -= n
	r.last = r.last || err != nil
	return n, err
}

func (r *response) send(data []byte) (int, error) {
	if l := r.conn.loan; l != nil {
		return l.write(r.task, data)
	}
	return r.conn.Write(data)
}

func (r *response) sendHeaders(body []byte) error {
	r.WriteHeader(http.StatusOK)
	var err error
	r.left, err = strconv.Atoi(r.header.Get("Content-Length"))
	r.sent, r.last = true, err != nil || r.header.Get("Connection") == "close" || r.conn.server.stopping.Load()
	if r.last {
		r.header.Set("Connection", "close")
	}
	pooled := bufpool.Pool.Get(usualHeaderBytes + len(body))
	defer bufpool.Pool.Put(pooled)
	text := strconv.AppendInt(append((*pooled)[:0], "HTTP/1.1 "...), int64(r.status), 10)
	text = append(append(text, ' '), http.StatusText(r.status)...)
	text = appendHeaders(append(append(text, "\r\n"...), dateLine()...), r.header)
	_, err = r.send(append(append(text, "\r\n"...), body...))
	return err
}

// appendHeaders is Header.Write without the sorting. It leaves any header that needs cleaning to that.
func appendHeaders(text []byte, header http.Header) []byte {
	start := len(text)
	for name, values := range header {
		for _, value := range values {
			if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
				out := bytes.NewBuffer(text[:start])
				_ = header.Write(out) // A buffer takes everything.
				return out.Bytes()
			}
			text = append(append(text, name...), ": "...)
			text = append(append(text, value...), "\r\n"...)
		}
	}
	return text
}

type date struct {
	second int64
	line   string
}

var lastDate atomic.Pointer[date]

// dateLine returns the Date header, which is formatted once in each second.
func dateLine() string {
	now, last := time.Now(), lastDate.Load()
	if last == nil || last.second != now.Unix() {
		last = &date{now.Unix(), "Date: " + now.UTC().Format(http.TimeFormat) + "\r\n"}
		lastDate.Store(last)
	}
	return last.line
}

// complete sends the reply of a handler that has written no body.
func (r *response) complete() {
	if !r.sent {
		r.header.Set("Content-Length", "0")
		_, _ = r.Write(nil)
	}
}
