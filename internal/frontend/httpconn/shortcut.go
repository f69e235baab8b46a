package httpconn

import (
	"context"
	"net/http"

	"github.com/ledgerline/ledgerline/internal/sys/task"
)

// shortcut is a connection's context, with a copy of the values that every call asks for. Those
// lie at the far end of a chain of contexts, each of which has left the cache since the last call.
type shortcut struct {
	context.Context
	keys, values [4]any
}

func (s *shortcut) init(ctx context.Context, handlersKey any) {
	s.Context, s.keys = ctx, [...]any{task.Key{}, connKey{}, http.LocalAddrContextKey, handlersKey}
	for i, key := range s.keys {
		s.values[i] = ctx.Value(key)
	}
}

func (s *shortcut) Value(key any) any {
	for i := range s.keys {
		if s.keys[i] == key {
			return s.values[i]
		}
	}
	return s.Context.Value(key)
}
