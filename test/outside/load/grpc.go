package load

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// grpcCodes has the names of the values of Error.Code, as HTTP spells them.
var grpcCodes = map[uint64]string{
	4: history.NotFound, 5: history.Duplicate, 6: history.ConditionFailed, 7: "overloaded", 8: "not_current",
	9: history.NotReady, 10: "unavailable", 11: history.Unknown,
}

var http2 = func() *http.Client {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: &http.Transport{Protocols: &protocols}}
}()

// usesGRPC draws whether a call goes by gRPC.
func (t *Table) usesGRPC() bool { return t.GRPC != nil && t.isModern.Load() && oneIn(4) }

// grpcCall makes one call of the service Records at a random node.
func (t *Table) grpcCall(ctx context.Context, method string, request message, timeoutMS int) (message, error) {
	ctx, cancel := context.WithTimeout(ctx, 8*time.Second)
	defer cancel()
	request = request.withText(1, t.Name)
	prefix := binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request)))
	url := "http://" + pick(t.GRPC...) + "/ledgerline.v1.Records/" + method
	call, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(append(prefix, request...)))
	if err != nil {
		return nil, err
	}
	call.Header = http.Header{"Content-Type": {"application/grpc"}, "Grpc-Timeout": {fmt.Sprint(timeoutMS, "m")}}
	response, err := http2.Do(call)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	if response.Trailer.Get("Grpc-Status") != "0" || len(body) < len(prefix) {
		return nil, grpcError(response)
	}
	return body[len(prefix):], nil
}

func grpcError(response *http.Response) error {
	get := func(name string) string { return cmp.Or(response.Trailer.Get(name), response.Header.Get(name)) }
	code, text := get("Grpc-Status"), get("Grpc-Message")
	status, _ := base64.RawStdEncoding.DecodeString(strings.TrimRight(get("Grpc-Status-Details-Bin"), "="))
	detail := message(status).get(3).get(2)
	const cancelled, deadlineExceeded, unavailable = "1", "4", "14"
	if len(detail) == 0 && (code == cancelled || code == deadlineExceeded || code == unavailable) {
		return fmt.Errorf("gRPC has ended the call: %s", text)
	}
	r := &refusal{Code: cmp.Or(grpcCodes[detail.number(1)], "status "+code), Message: text}
	if reason := detail.number(8); reason != 0 {
		r.Reason = fmt.Sprint(reason)
	}
	return r
}

func keyDocument(key history.Key) message { return document(object{"owner": key.Owner, "id": key.ID}) }

// grpcWrite tries a write, which it translates from its form in HTTP.
func (t *Table) grpcWrite(ctx context.Context, w *write, timeoutMS int) (writeReply, error) {
	const update, remove, lessThan, add = 1, 2, 2, 2
	request := message{}.withText(6, w.id).withNumber(14, 1)
	switch verb, body := spell(w); verb {
	case "put":
		request = request.withBytes(4, document(fields(w.Args)))
	case "update":
		set, _ := body["set"].(object)
		request = request.withNumber(2, update).withBytes(3, keyDocument(w.Args.Key)).withBytes(4, document(set))
	case "delete":
		request = request.withNumber(2, remove).withBytes(3, keyDocument(w.Args.Key))
	}
	if w.Op == history.Add {
		path, operand := message{}.withText(1, "n"), message{}.withBytes(2, encodeValue(w.Args.N))
		action := message{}.withNumber(1, add).withBytes(2, path).withBytes(3, operand)
		request = request.withBytes(12, action).withNumber(13, 1)
	}
	if w.Below != 0 {
		condition := message{}.withText(1, "n").withNumber(2, lessThan).withBytes(3, encodeValue(w.Below))
		request = request.withBytes(11, condition)
	}
	if w.Tries > 1 {
		request = request.withNumber(7, 1)
	}
	reply, err := t.grpcCall(ctx, "Write", request, timeoutMS)
	return writeReply{Old: reply.get(4).record(), Token: string(reply.get(2))}, err
}

// suitsGRPC reports whether grpcRead can make a read.
func suitsGRPC(r *history.Read) bool {
	isQuery := r.Kind == history.Login || r.Kind == history.Global
	return r.Kind == history.Get && len(r.Scope.Keys) == 1 || isQuery && r.Count == nil && !r.Backward
}

// grpcRead makes a get or a login, or reads a team to its last page.
func (t *Table) grpcRead(ctx context.Context, r *history.Read, tokens []string) error {
	method, request := "Query", message{}
	switch r.Kind {
	case history.Get:
		method, request = "Get", request.withBytes(2, keyDocument(r.Scope.Keys[0]))
	case history.Login:
		request = request.withText(2, "by_email").withBytes(3, document(object{"email": r.Scope.Email}))
	default:
		request = request.withText(2, r.Index).withBytes(3, document(object{"team": r.Scope.Team}))
		if request = request.withNumber(7, pick[uint64](10, 200)); !r.Partial {
			request = request.withNumber(11, 1)
		}
		for _, token := range tokens {
			request = request.withText(9, token)
		}
	}
	for page := request; ; {
		var reply message
		err := persist(ctx, func() (err error) {
			reply, err = t.grpcCall(ctx, method, page, 3000)
			return err
		})
		if err != nil && (r.Kind != history.Get || outcomeOf(err) != history.NotFound) {
			return err
		}
		r.Pages++
		for _, row := range reply.all(1) {
			r.Rows = append(r.Rows, row.record())
		}
		if r.Kind != history.Global {
			return nil
		}
		var lag *float64
		if reply.all(4) != nil {
			lag = new(float64(reply.number(4)))
		}
		if r.Lag = max(r.Lag, lagOf(lag)); len(reply.get(3)) == 0 {
			return nil
		}
		page = request.withBytes(8, reply.get(3))
	}
}
