//go:build !linux

package budget

import "context"

// UseHugePages does nothing here.
func UseHugePages(int64) (touch func(context.Context)) { return func(context.Context) {} }
