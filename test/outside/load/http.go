// Package load is the clients. They speak HTTP and gRPC to any node, live or not, and record what they get.
package load

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

type object = map[string]any

// Table is a table of the load, and the way to it.
type Table struct {
	Name        string
	Partitioned bool // It has a partition and a local index, and is also used by DynamoDB's protocol.
	Listed      bool // Its emails and teams may be lists, and its indexes have an entry for each element.
	Mirrored    bool // It has three indexes of teams, so that one write leaves several.
	URLs        []string
	GRPC        []string // The nodes' addresses for gRPC, or nil if all calls go by HTTP.
	Log         *history.Log
	Gate        *sync.RWMutex // Whoever locks it holds the writers between two writes.
	isModern    atomic.Bool   // Until this is set, the clients keep to the calls of data format 3.
}

// refusal is an error that a node has sent, in either protocol.
type refusal struct {
	Code, Reason, Message string
	Item                  *int // The part of a transaction that has caused it.
}

func (r *refusal) Error() string { return fmt.Sprintf("%s %s: %s", r.Code, r.Reason, r.Message) }

func hasCode(err error, code string) bool {
	var r *refusal
	return errors.As(err, &r) && r.Code == code
}

// isPassing reports whether a fault explains the error, so that the call should be made again.
func isPassing(err error) bool {
	var r *refusal
	if !errors.As(err, &r) {
		return err != nil
	}
	return slices.Contains([]string{
		"unavailable", "overloaded", "not_current", history.Unknown,
		"InternalServerError", "ServiceUnavailable", "ThrottlingException", "IndexNotCurrentException",
	}, r.Code)
}

var web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// exchange makes one request of a random node.
func (t *Table) exchange(ctx context.Context, method, path string, header http.Header, body object, reply any) error {
	data, err := json.Marshal(body)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 8*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, pick(t.URLs...)+path, bytes.NewReader(data))
	if err != nil {
		return err
	}
	request.Header = header
	send := web.Do
	if oneIn(30) {
		send = t.sendRoughly
	}
	response, err := send(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if data, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	var failure struct {
		Error   *refusal
		Type    string `json:"__type"`
		Message string
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		reply = &failure
	}
	switch err := json.Unmarshal(data, reply); {
	case err != nil:
		return &refusal{Code: "malformed", Message: fmt.Sprintf("%v in %.200s", err, data)}
	case response.StatusCode < http.StatusMultipleChoices:
		return nil
	case failure.Error != nil:
		return failure.Error
	}
	return &refusal{Code: failure.Type[strings.Index(failure.Type, "#")+1:], Message: failure.Message}
}

func (t *Table) call(ctx context.Context, method, path string, body object, reply any) error {
	return t.exchange(ctx, method, "/v1/tables/"+t.Name+path, http.Header{}, body, reply)
}

// persist tries until there is an answer that no fault explains, or the context ends.
func persist(ctx context.Context, try func() error) error {
	for {
		if err := try(); !isPassing(err) || !Rest(ctx, 200*time.Millisecond) {
			return err
		}
	}
}

// ask makes a call that may be repeated as it is.
func (t *Table) ask(ctx context.Context, method, path string, body object, reply any) error {
	return persist(ctx, func() error { return t.call(ctx, method, path, body, reply) })
}

// Rest waits for a random time up to the given one, and reports whether the context is still live.
func Rest(ctx context.Context, most time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(rand.N(most)):
	}
	return ctx.Err() == nil
}

func pick[T any](choices ...T) T { return choices[rand.IntN(len(choices))] }

func oneIn(n int) bool { return rand.IntN(n) == 0 }

// newID draws a UUID of version 7.
func newID() string {
	ms := time.Now().UnixMilli()
	return fmt.Sprintf("%08x-%04x-7%03x-8%03x-%012x",
		ms>>16, ms&0xffff, rand.N(1<<12), rand.N(1<<12), rand.Int64N(1<<48))
}
