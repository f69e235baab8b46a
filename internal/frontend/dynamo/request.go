package dynamo

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/expression"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/record"
)

const (
	// maxValues bounds the values outside items, for three bytes of JSON can take hundreds once
	// decoded. Counting them slows the decoding, and a body of fewBytes cannot have too many.
	maxValues, fewBytes = 10_000, 8 << 10

	maxNameBytes = 255
	namePattern  = "[a-zA-Z0-9_.-]+"
	// tokenValue is a reserved entry of ExpressionAttributeValues, for callers that cannot set a header.
	tokenValue = ":ledgerline_token"
)

// decoded makes an operation of a function of its request. Unknown members are ignored, as DynamoDB ignores them.
func decoded[Request any](serve func(*call, *Request) error) func(*call) error {
	return func(c *call) error {
		req := new(Request)
		if err := c.decode(req); err != nil {
			return err
		}
		return serve(c, req)
	}
}

// decode charges the call for what its request will be made into, before it is made.
func (c *call) decode(req any) (err error) {
	if err := limits.ReserveFields(c.ctx, min(bytes.Count(c.body, []byte(",")), maxValues)); err != nil {
		return c.turnAway(err)
	}
	var options []json.Options
	if values := 0; len(c.body) > fewBytes {
		options = append(options, json.WithUnmarshalers(json.UnmarshalFromFunc(func(*jsontext.Decoder, any) error {
			if values++; values > maxValues {
				return invalid("The request has more than %d parameters and elements of lists", maxValues)
			}
			return errors.ErrUnsupported
		})))
	}
	if c.turns.Do(len(c.body), func() { err = json.Unmarshal(c.body, req, options...) }); err != nil {
		return explain(err)
	}
	// An expression's tree has about a node for each byte, at most.
	if r, ok := req.(interface{ expressionBytes() int }); ok {
		if err := limits.ReserveFields(c.ctx, r.expressionBytes()); err != nil {
			return c.turnAway(err)
		}
	}
	return nil
}

// parsedBytes returns how much of some expressions will be parsed. One that is too long is refused unread.
func parsedBytes(expressions ...*string) (size int) {
	for _, e := range expressions {
		size += min(len(text(e)), expression.MaxBytes)
	}
	return size
}

func (c *call) turnAway(err error) error {
	return limits.TurnAway(err, func() bool { return c.writes && IsRetry(c.request) })
}

// explain says what is wrong with a body in the caller's terms instead of Go's.
func explain(err error) error {
	if refusal := asError(err); refusal != nil {
		return refusal
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return except("SerializationException", "Malformed JSON at byte %d: %.200v", syntax.ByteOffset, syntax.Err)
	}
	semantic, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok:
		return except("SerializationException", "Malformed JSON")
	case semantic.Err != nil:
		return except("SerializationException", "Unexpected value at %.200q: %.200v", semantic.JSONPointer, semantic.Err)
	}
	return except("SerializationException", "Unexpected type of value at %.200q", semantic.JSONPointer)
}

// constraints collects the faults that DynamoDB finds by its model of the API alone. It reports them together, and before any other.
type constraints []string

func (k *constraints) fail(value, path, rule string, args ...any) {
	if value != "" {
		value += " "
	}
	if len(*k) < 10 {
		*k = append(*k, fmt.Sprintf("Value %sat '%s' failed to satisfy constraint: %s", value, path, fmt.Sprintf(rule, args...)))
	}
}

func quote(value any) string { return fmt.Sprintf("'%.2000s'", fmt.Sprint(value)) }

func (k *constraints) present(given bool, path string) bool {
	if !given {
		k.fail("null", path, "Member must not be null")
	}
	return given
}

// oneOf allows a value to be absent.
func (k *constraints) oneOf(value *string, path string, allowed ...string) {
	if value != nil && !slices.Contains(allowed, *value) {
		k.fail(quote(*value), path, "Member must satisfy enum value set: [%s]", strings.Join(allowed, ", "))
	}
}

func (k *constraints) length(value any, length int, path string, least, most int) {
	if length < least {
		k.fail(quote(value), path, "Member must have length greater than or equal to %d", least)
	}
	if length > most {
		k.fail(quote(value), path, "Member must have length less than or equal to %d", most)
	}
}

// between allows a value to be absent.
func (k *constraints) between(value *int64, path string, least, most int64) {
	if value != nil && *value < least {
		k.fail(quote(*value), path, "Member must have value greater than or equal to %d", least)
	}
	if value != nil && *value > most {
		k.fail(quote(*value), path, "Member must have value less than or equal to %d", most)
	}
}

// name checks the name of a table or an index, if there is one.
func (k *constraints) name(name *string, path string) {
	if name == nil {
		return
	}
	allowed := func(c rune) bool {
		return 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || c == '_' || c == '.' || c == '-'
	}
	if strings.TrimFunc(*name, allowed) != "" {
		k.fail(quote(*name), path, "Member must satisfy regular expression pattern: %s", namePattern)
	}
	if len(*name) < 3 || len(*name) > maxNameBytes {
		k.length(*name, len(*name), path, 3, maxNameBytes)
	}
}

func (k constraints) err() error {
	switch len(k) {
	case 0:
		return nil
	case 1:
		return invalid("1 validation error detected: %s", k[0])
	}
	return invalid("%d validation errors detected: %s", len(k), strings.Join(k, "; "))
}

// text returns a parameter, or "" if it is absent.
func text(parameter *string) string {
	if parameter == nil {
		return ""
	}
	return *parameter
}

// onTable is part of most requests.
type onTable struct{ TableName *string }

// name returns the table's name, which may have been given as an ARN.
func (r onTable) name() string {
	if _, name, isARN := parseARN(text(r.TableName)); isARN {
		return name
	}
	return text(r.TableName)
}

// checkName comes before all other checks.
func (r onTable) checkName() error {
	var k constraints
	switch name := r.name(); {
	case !k.present(r.TableName != nil, "tableName"):
	case name == "":
		k.length(name, 0, "tableName", 1, maxNameBytes)
	default:
		k.name(&name, "tableName")
	}
	return k.err()
}

// metered is part of every request for items.
type metered struct{ ReturnConsumedCapacity *string }

func (r metered) constrain(k *constraints) {
	k.oneOf(r.ReturnConsumedCapacity, "returnConsumedCapacity", "INDEXES", "TOTAL", "NONE")
}

func (r metered) wantsCapacity() bool {
	return r.ReturnConsumedCapacity != nil && *r.ReturnConsumedCapacity != "NONE"
}

// placeholders is part of every request that may have expressions.
type placeholders struct {
	ExpressionAttributeNames  map[string]string
	ExpressionAttributeValues map[string]attribute.Value
}

// parameter says whether a request has one.
type parameter struct {
	name  string
	given bool
}

func namesOf(parameters []parameter, given bool) (names []string) {
	for _, p := range parameters {
		if p.given == given {
			names = append(names, p.name)
		}
	}
	return names
}

// scope checks the names and values, given which expressions the request has, and which of the parameters that those have replaced.
func (r *placeholders) scope(expressions, legacy []parameter) (*expression.Scope, error) {
	given, names, values := namesOf(expressions, true), r.ExpressionAttributeNames, r.ExpressionAttributeValues
	switch old := namesOf(legacy, true); {
	case given != nil && old != nil:
		return nil, invalid("Can not use both expression and non-expression parameters in the same request: Non-expression parameters: {%s} Expression parameters: {%s}",
			strings.Join(old, ", "), strings.Join(given, ", "))
	case given == nil && names != nil:
		return nil, invalid("ExpressionAttributeNames can only be specified when using expressions")
	case given == nil && values != nil:
		missing := slices.DeleteFunc(namesOf(expressions, false), func(name string) bool { return name == "ProjectionExpression" })
		verb := map[bool]string{true: "are", false: "is"}[len(missing) > 1]
		return nil, invalid("ExpressionAttributeValues can only be specified when using expressions: %s %s null", strings.Join(missing, " and "), verb)
	case names != nil && len(names) == 0:
		return nil, invalid("ExpressionAttributeNames must not be empty")
	case values != nil && len(values) == 0:
		return nil, invalid("ExpressionAttributeValues must not be empty")
	}
	s := &expression.Scope{Names: names, Values: make(map[string]record.Value, len(values))}
	for key, name := range names {
		if !expression.IsPlaceholder(key, '#') || len(key) > maxNameBytes {
			return nil, invalid(`ExpressionAttributeNames contains invalid key: Syntax error; key: "%.256s"`, key)
		}
		if err := attribute.CheckName(name); err != nil {
			return nil, invalid("ExpressionAttributeNames contains invalid value: %s for key %s", strings.TrimPrefix(asError(err).Message, attribute.Invalid), key)
		}
	}
	for key, v := range values {
		if !expression.IsPlaceholder(key, ':') || len(key) > maxNameBytes {
			return nil, invalid(`ExpressionAttributeValues contains invalid key: Syntax error; key: "%.256s"`, key)
		}
		if v.Err != nil {
			return nil, invalid("ExpressionAttributeValues contains invalid value: %s for key %s", asError(v.Err).Message, key)
		}
		if len(v.Value) > record.MaxSerializedBytes || len(v.Value) > record.MaxBytes && v.Size() > record.MaxBytes {
			return nil, invalid("Item size has exceeded the maximum allowed size")
		}
		s.Values[key] = v.Value
	}
	return s, nil
}

// sorted yields a map's entries in order, so that every try of a call means the same, and meets the same error.
func sorted[V any](m map[string]V) func(yield func(string, V) bool) {
	return func(yield func(string, V) bool) {
		if len(m) == 0 {
			return // Most requests have none of the old parameters, and are spared the iterator's garbage.
		}
		for _, key := range slices.Sorted(maps.Keys(m)) {
			if !yield(key, m[key]) {
				return
			}
		}
	}
}

// projecting is part of every request that reads items.
type projecting struct {
	ProjectionExpression *string
	AttributesToGet      []string
}

func (r projecting) constrain(k *constraints) {
	if r.AttributesToGet != nil {
		k.length(r.AttributesToGet, len(r.AttributesToGet), "attributesToGet", 1, maxValues)
	}
}

// projection returns nil if the request has none.
func (r projecting) projection(s *expression.Scope) (*expression.Projection, error) {
	if r.ProjectionExpression != nil {
		return s.Projection(*r.ProjectionExpression)
	}
	if r.AttributesToGet == nil {
		return nil, nil
	}
	for _, name := range r.AttributesToGet {
		if err := attribute.CheckName(name); err != nil {
			return nil, err
		}
	}
	return projectionOf(r.AttributesToGet), checkDistinct(r.AttributesToGet)
}

// checkDistinct refuses a list of attributes that has one twice.
func checkDistinct(names []string) error {
	names = slices.Sorted(slices.Values(names))
	for i := 1; i < len(names); i++ {
		if names[i] == names[i-1] {
			return invalidValues("Duplicate value in attribute name: %.256s", names[i])
		}
	}
	return nil
}
