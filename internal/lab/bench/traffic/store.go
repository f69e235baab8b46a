// Package traffic sends Quillmart's mix to a store, and has an oracle check every answer.
//
// The load is open: one goroutine keeps a schedule that no answer can delay, and
// hands each operation to an idle worker. A wait counts from the scheduled
// send. Workers are started as needed, up to a bound, and an operation that
// finds none counts as an error. A worker is a goroutine, or for a client
// with an event loop a coroutine of that loop (task.go).
package traffic

import (
	"context"

	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// Store is Quillmart's application on some database. quillmart.Shop is the one
// on Ledgerline, and describes each call.
//
// A call ends within a few seconds by itself. A write that surely did nothing
// may say so with an *api.Error, and must with DUPLICATE for a taken email. Any
// other error leaves its outcome unknown. A task must copy a token that it needs
// once its next call has begun.
type Store interface {
	quillmart.Sink
	SignUp(context.Context, quillmart.Account) error
	ChangeEmail(ctx context.Context, a quillmart.Account, to string) error
	UpdateAccount(context.Context, quillmart.Account) error
	Login(ctx context.Context, email string) (quillmart.Account, error)
	CloseOrder(context.Context, quillmart.Order) (token string, err error)
	Annotate(context.Context, quillmart.Order) error
	List(context.Context, quillmart.Query, *quillmart.Page) error

	// These serve the audit, and may take long.
	EachListed(ctx context.Context, merchant int64, visit func(quillmart.Order)) error
	EachAccount(ctx context.Context, visit func(quillmart.Account)) error
	EachOrder(ctx context.Context, visit func(quillmart.Order)) error
}

// Bystanders tells which lookups do not involve a lost node.
type Bystanders interface {
	// Login is told of the account that has the email, or id 0.
	Login(email string, account int64) bool
	// List is told of the order whose token the query carries, or id 0.
	List(merchant, order int64) bool
}
