// Package api is Ledgerline's gRPC contract. Go applications will prefer
// package client, which routes, retries and carries tokens for them.
package api

import (
	"fmt"
	"strings"
)

//go:generate sh -c "cd .. && go tool -modfile=tools/go.mod buf generate"

// CatalogShard is the id of the shard that holds the catalog.
const CatalogShard uint32 = 1

// Errorf makes an error whose message says what happened and what to do.
func Errorf(code Error_Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// Name returns the code as the HTTP API spells it, such as "not_found".
func (c Error_Code) Name() string { return strings.ToLower(c.String()) }

// Error makes an Error usable as a Go error.
func (e *Error) Error() string { return e.GetCode().Name() + ": " + e.GetMessage() }
