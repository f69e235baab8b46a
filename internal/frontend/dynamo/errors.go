package dynamo

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/record"
)

// exception is an error as an SDK gets it. One that is not of this type is an *api.Error, and is translated by its code.
type exception struct {
	name, message string
	item          record.Doc
	// reasons has one for each part of a transaction that was cancelled. Their names are DynamoDB's codes.
	reasons []exception
}

func (e *exception) Error() string { return e.name + ": " + e.message }

func except(name, format string, args ...any) error {
	return &exception{name: name, message: fmt.Sprintf(format, args...)}
}

// invalid makes a ValidationException.
func invalid(format string, args ...any) error { return api.Errorf(api.Error_INVALID, format, args...) }

// invalidValues makes one with DynamoDB's usual opening.
func invalidValues(format string, args ...any) error {
	return invalid(attribute.Invalid+format, args...)
}

func notFound(format string, args ...any) error {
	return except("ResourceNotFoundException", "Requested resource not found"+format, args...)
}

// BadSignature is the error for a call whose key is known, but whose signature is not right.
func BadSignature(cause error) error { return except("InvalidSignatureException", "%v", cause) }

func unknownOperation(target string) error {
	const text = "Ledgerline does not support the operation %.64q. See docs/dynamodb.md"
	return except("UnknownOperationException", text, target)
}

// SDKs try again after a ThrottlingException and any status from 500 up, and after nothing else.
var (
	exceptionNames = map[api.Error_Code]string{
		api.Error_INVALID:          "ValidationException",
		api.Error_UNAUTHENTICATED:  "UnrecognizedClientException",
		api.Error_FORBIDDEN:        "AccessDeniedException",
		api.Error_NOT_FOUND:        "ResourceNotFoundException",
		api.Error_DUPLICATE:        "ConditionalCheckFailedException",
		api.Error_CONDITION_FAILED: "ConditionalCheckFailedException",
		api.Error_OVERLOADED:       "ThrottlingException",
		api.Error_CURSOR_EXPIRED:   "TrimmedDataAccessException",
		api.Error_NOT_CURRENT:      "IndexNotCurrentException",
		api.Error_INDEX_NOT_READY:  "ServiceUnavailable",
		api.Error_UNAVAILABLE:      "ServiceUnavailable",
	}
	statuses = map[string]int{"ServiceUnavailable": http.StatusServiceUnavailable, "InternalServerError": http.StatusInternalServerError}

	messagesByReason = map[api.Error_Reason]string{
		api.Error_NO_TABLE:         "Requested resource not found",
		api.Error_ABSENT_OPERAND:   "The provided expression refers to an attribute that does not exist in the item",
		api.Error_WRONG_KIND:       "An operand in the update expression has an incorrect data type",
		api.Error_BAD_PATH:         "The document path provided in the update expression is invalid for update",
		api.Error_RECORD_TOO_LARGE: "Item size to update has exceeded the maximum allowed size",
	}
	namespaces = map[string]string{
		"ValidationException":         "com.amazon.coral.validate",
		"SerializationException":      "com.amazon.coral.service",
		"UnknownOperationException":   "com.amazon.coral.service",
		"UnrecognizedClientException": "com.amazon.coral.service",
		"InvalidSignatureException":   "com.amazon.coral.service",
		"AccessDeniedException":       "com.amazon.coral.service",
		"ThrottlingException":         "com.amazon.coral.availability",
	}
)

func asError(err error) *api.Error {
	e, _ := errors.AsType[*api.Error](err)
	return e
}

// absent reports whether an error says no more than that there is no such record.
func absent(err *api.Error) bool {
	return err.GetCode() == api.Error_NOT_FOUND && err.Reason == api.Error_OTHER
}

func translate(err error) *exception {
	if e, ok := errors.AsType[*exception](err); ok {
		return e
	}
	cause := asError(err)
	e := &exception{name: exceptionNames[cause.GetCode()], message: cause.GetMessage(), item: cause.GetRecord()}
	switch message, worded := messagesByReason[cause.GetReason()]; {
	case e.name == "":
		e.name, e.message = "InternalServerError", err.Error()
	case untimely(cause) && cause.Reason == api.Error_STANDBY:
		e.name = "ServiceUnavailable"
	case untimely(cause): // The SDK will sign another try, at a later time.
		e.name = "ServiceUnavailable"
		e.message = "The request's X-Amz-Date is ahead of the cluster's time, or from before the table was made, or too old " +
			"to tell whether it has been carried out. Send it again, and if that does not help, set the caller's clock"
	case worded:
		e.message = message
	case cause.Code == api.Error_CONDITION_FAILED && cause.Cut:
		e.message = "The conditional request failed. The item existed, but is left out for its size"
	case cause.Code == api.Error_CONDITION_FAILED:
		e.message = "The conditional request failed"
	case cause.Code == api.Error_DUPLICATE:
		e.message = "The conditional request failed: " + e.message
	case cause.Reason == api.Error_NUMBER_OUT_OF_RANGE && strings.Contains(e.message, "digits"):
		e.message = attribute.TooPrecise
	case cause.Reason == api.Error_NUMBER_OUT_OF_RANGE && strings.Contains(e.message, "at least"):
		e.message = attribute.Underflow
	case cause.Reason == api.Error_NUMBER_OUT_OF_RANGE:
		e.message = attribute.Overflow
	}
	return e
}

// Refuse answers with an error in DynamoDB's form.
func Refuse(w http.ResponseWriter, err error) { refuse(w, nil, err) }

func refuse(w http.ResponseWriter, turns limits.Turns, err error) {
	e := translate(err)
	namespace, status := namespaces[e.name], statuses[e.name]
	if namespace == "" {
		namespace = "com.amazonaws.dynamodb.v20120810"
	}
	if status == 0 {
		status = http.StatusBadRequest
	}
	if cause := asError(err); cause != nil {
		setLag(w.Header(), cause.LagMs)
	}
	body := attribute.AppendString(fmt.Appendf(nil, `{"__type":"%s#%s","message":`, namespace, e.name), e.message)
	send(w, status, append(appendReasons(e.appendItem(body, turns), e.reasons, turns), '}'))
}

func (e *exception) appendItem(body []byte, turns limits.Turns) []byte {
	if len(e.item) > 0 {
		turns.Do(len(e.item), func() { body = attribute.AppendItem(append(body, `,"Item":`...), e.item) })
	}
	return body
}

// first returns the first error that is not nil.
func first(errs ...error) error {
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}
