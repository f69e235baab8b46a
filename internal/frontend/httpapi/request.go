package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"path"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/describe"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/sys/deadline"
	"github.com/ledgerline/ledgerline/record"
)

const (
	dataTimeout  = 5 * time.Second
	alterTimeout = time.Minute
	maxTimeout   = 10 * time.Minute

	// MaxBodyBytes holds the largest record even if every character is escaped.
	MaxBodyBytes = 4 << 20
	// maxDrainBytes of a larger body are read and dropped, since a client that
	// is cut off while it sends never sees the reason.
	maxDrainBytes = 64 << 20
	// MaxRefusedBytes of a refused request's body are looked at.
	MaxRefusedBytes = 32 << 10
	// maxElements bounds the lists outside records, for three bytes of JSON can take a hundred once decoded.
	maxElements = 8000
	// maxLists is the most lists that a body has.
	maxLists = 3
)

// target is what a request's path names.
type target struct{ table, index string }

func (t target) indexName() *api.IndexName { return &api.IndexName{Table: t.table, Index: t.index} }

func (t target) check() error {
	if !utf8.ValidString(t.table) || !utf8.ValidString(t.index) {
		return invalid("invalid UTF-8 in the path")
	}
	return nil
}

// common is part of every body, and all of some.
type common struct {
	TimeoutMS uint32 `json:"timeout_ms"`
}

func (c common) timeoutMS() uint32 { return c.TimeoutMS }

// dwell is how long the caller asks to be kept waiting, which the usual timeout leaves room for.
func (common) dwell() time.Duration { return 0 }

// timed is a body that embeds common.
type timed interface {
	timeoutMS() uint32
	dwell() time.Duration
}

// endpoint makes a handler from a function of the decoded body, which may wait.
func endpoint[Body timed, Reply any](
	large limits.Turns, usual time.Duration, serve func(context.Context, target, Body) (Reply, error),
) http.HandlerFunc {
	return stepwise(large, usual, func(c call, t target, body Body) { c.answer(serve(c.ctx, t, body)) })
}

// stepwise is endpoint for a function that answers its call by itself, once, and perhaps after it has returned.
func stepwise[Body timed](large limits.Turns, usual time.Duration, serve func(call, target, Body)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var body Body
		t := target{r.PathValue("table"), r.PathValue("index")}
		inURL, badURL := timeoutParameter(r)
		if err := cmp.Or(decode(r, large, &body), badURL, t.check()); err != nil {
			refuse(w, large, err)
			return
		}
		asked := time.Duration(cmp.Or(body.timeoutMS(), inURL)) * time.Millisecond
		ctx := deadline.After(r.Context(), min(cmp.Or(asked, usual+body.dwell()), maxTimeout))
		serve(call{ctx, w, large}, t, body)
	}
}

// call is a request that has been decoded.
type call struct {
	ctx   *deadline.Context
	w     http.ResponseWriter
	large limits.Turns
}

// answer ends a call. With an error, the reply is ignored.
func (c call) answer(reply any, err error) {
	c.ctx.Cancel()
	if err != nil {
		refuse(c.w, c.large, err)
	} else {
		send(c.w, c.large, http.StatusOK, reply)
	}
}

func timeoutParameter(r *http.Request) (uint32, error) {
	if r.URL.RawQuery == "" {
		return 0, nil
	}
	text, ok := strings.CutPrefix(r.URL.RawQuery, "timeout_ms=")
	ms, err := strconv.ParseUint(text, 10, 32)
	if !ok || err != nil {
		return 0, invalid("the only parameter that a URL takes is timeout_ms, a whole number; the rest goes in the body")
	}
	return uint32(ms), nil
}

// decode reads the body as JSON whatever its content type, so that a plain
// `curl -d` works. Guard is what keeps a web page's forms out. No body means {}.
func decode(r *http.Request, large limits.Turns, into any) error {
	text, err := ReadBody(r, int64(BodyLimit(r)))
	switch {
	case err != nil:
		return CutShort(r)
	case len(text) > BodyLimit(r):
		Drain(r)
		return invalid("the body is too large: its size may be at most %d MB, and a record's 400 KB", BodyLimit(r)>>20)
	case len(text) == 0:
		return nil
	case string(bytes.TrimSpace(text)) == "null":
		return invalid("the body must be a JSON object")
	}
	// Most of a write's commas lie in its record, and cost nothing. It is charged once its trees have been counted.
	if !IsWrite(r) {
		if err := limits.ReserveFields(r.Context(), min(bytes.Count(text, []byte(",")), maxLists*maxElements)); err != nil {
			return err
		}
	}
	options := strictly
	if bytes.IndexByte(text, '[') >= 0 { // The checks of lists slow the decoding of every field.
		options = strictlyWithLists
	}
	large.Do(len(text), func() { err = json.Unmarshal(text, into, options) })
	return explain(err)
}

// ReadBody returns a request's body, or if that is too long, one byte more than it may have.
// Its caller must have been charged for the length that the request announces.
func ReadBody(r *http.Request, maxBytes int64) ([]byte, error) {
	if r.ContentLength <= 0 || r.ContentLength > maxBytes {
		return io.ReadAll(io.LimitReader(r.Body, maxBytes+1))
	}
	text := make([]byte, r.ContentLength)
	_, err := io.ReadFull(r.Body, text)
	return text, err
}

// Drain reads and drops the body of a request that is refused.
func Drain(r *http.Request) { _, _ = io.CopyN(io.Discard, r.Body, maxDrainBytes) }

// IsWrite reports whether a request writes records.
func IsWrite(r *http.Request) bool {
	op := path.Base(r.URL.Path)
	return op == "put" || op == "update" || op == "delete" || op == "batch_write" || op == "transact"
}

// CutShort is the error for a body that stalled or broke off. The request may have been well formed, and
// nobody can see whether it repeats a write or a change of schema, so it must not be told that nothing was written.
func CutShort(r *http.Request) *api.Error {
	err := api.Errorf(api.Error_UNAVAILABLE, "the body could not be read to its end")
	if IsWrite(r) || r.Method == http.MethodPut || r.Method == http.MethodDelete {
		return err.InDoubt()
	}
	return err
}

// MayRetry reads the body of a request that will not be served, to learn whether it retries a write.
// It keeps little of it, so a large write may be a retry if it has that word anywhere. So may one that is cut short.
func MayRetry(r *http.Request) bool {
	text, err := io.ReadAll(io.LimitReader(r.Body, MaxRefusedBytes))
	if err != nil || len(text) == MaxRefusedBytes {
		defer Drain(r)
		return IsWrite(r) && (err != nil || mayMentionRetry(text, r.Body))
	}
	var body struct {
		Retry bool `json:"retry"`
	}
	return json.Unmarshal(text, &body) == nil && body.Retry
}

// mayMentionRetry reads the rest of a body into the buffer that holds its beginning. It returns false only
// if the body ends properly, and has neither the word nor an escape that could spell one of its letters.
func mayMentionRetry(buffer []byte, rest io.Reader) bool {
	const overlap = 4 // Each of the texts is a byte longer.
	texts := []string{"retry", `\u006`, `\u007`}
	for read, ended := 0, false; read < maxDrainBytes; {
		if slices.ContainsFunc(texts, func(text string) bool { return bytes.Contains(buffer, []byte(text)) }) {
			return true
		}
		if ended {
			return false
		}
		kept := copy(buffer, buffer[len(buffer)-overlap:])
		n, err := rest.Read(buffer[kept:cap(buffer)])
		if ended = errors.Is(err, io.EOF); err != nil && !ended {
			return true
		}
		buffer, read = buffer[:kept+n], read+n
	}
	return true
}

var strictly = json.RejectUnknownMembers(true)

// A null field is an absent one, but a null in a list must not pass for "".
var strictlyWithLists = json.JoinOptions(
	strictly,
	json.WithUnmarshalers(json.JoinUnmarshalers(
		json.UnmarshalFromFunc(func(d *jsontext.Decoder, _ *string) error {
			if within, _ := d.StackIndex(d.StackDepth()); within == '[' && d.PeekKind() == 'n' {
				return errors.New("null")
			}
			return checkLength(d)
		}),
		json.UnmarshalFromFunc(func(d *jsontext.Decoder, _ *record.Value) error { return checkLength(d) }),
		json.UnmarshalFromFunc(func(d *jsontext.Decoder, _ *record.Doc) error { return checkLength(d) }),
		json.UnmarshalFromFunc(func(d *jsontext.Decoder, _ *batchedWrite) error { return checkLength(d) }),
		json.UnmarshalFromFunc(func(d *jsontext.Decoder, _ *firstIndex) error { return checkLength(d) }),
		json.UnmarshalFromFunc(func(d *jsontext.Decoder, _ *describe.Type) error { return checkLength(d) }),
	)),
)

// checkLength refuses an element that makes its list too long, and has any other decoded as usual.
func checkLength(d *jsontext.Decoder) error {
	if within, before := d.StackIndex(d.StackDepth()); within == '[' && before >= maxElements {
		return invalid("a list may have at most %d elements", maxElements)
	}
	return errors.ErrUnsupported
}

// explain says what is wrong with a body in the caller's terms instead of Go's.
func explain(err error) error {
	if err == nil {
		return nil
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		if errors.Is(err, jsontext.ErrDuplicateName) {
			return invalid("duplicate field %.64q", syntax.JSONPointer.LastToken())
		}
		return invalid("malformed JSON at byte %d: %.200v", syntax.ByteOffset, syntax.Err)
	}
	semantic, ok := errors.AsType[*json.SemanticError](err)
	if !ok {
		return invalid("malformed JSON")
	}
	place := cmp.Or(strings.ReplaceAll(strings.TrimPrefix(string(semantic.JSONPointer), "/"), "/", "."), "the body")
	if errors.Is(err, json.ErrUnknownName) {
		return invalid("unknown field %.64q", place)
	}
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return invalid("%s: %s", place, refusal.Message)
	}
	return invalid("%s must be %s", place, describeType(semantic.GoType))
}

func describeType(t reflect.Type) string {
	switch t.Kind() {
	case reflect.Pointer:
		return describeType(t.Elem())
	case reflect.Bool:
		return "true or false"
	case reflect.String:
		return "a string"
	case reflect.Uint32, reflect.Uint64:
		return "a whole number from 0 to " + strconv.FormatUint(1<<t.Bits()-1, 10)
	case reflect.Slice:
		return "a list"
	default:
		return "a JSON object"
	}
}

func invalid(format string, args ...any) *api.Error {
	return api.Errorf(api.Error_INVALID, format, args...)
}

// BodyLimit returns how long a request's body may be. A transaction's may be longer than the 4 MiB that it may store,
// so that JSON's overhead fits, and one that is somewhat too large is refused with the part named.
func BodyLimit(r *http.Request) int {
	if r.URL.Path == "/v1/transact" {
		return MaxBodyBytes + MaxBodyBytes/4
	}
	return MaxBodyBytes
}
