package pebblekv

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/resident"
	"github.com/ledgerline/ledgerline/internal/sys/blocking"
)

const (
	// An attempt reads so much at most, since it keeps a lane from other work. That takes some hundreds of microseconds.
	maxAttemptBytes = 256 << 10
	// An attempt that is put off counts as this much of DiskWait, which is about what a quick disk would have taken.
	putOffWait = 100 * time.Microsecond
)

var errGivenUp = errors.New("the read would have had to wait")

// An attempt is some reads that do not wait for the disk. Once it has failed, what they return means nothing.
// A nil attempt stands for reads that do wait.
type attempt struct {
	engine  *Engine
	outcome kv.Outcome
	bytes   int
}

func (a *attempt) failed() bool { return a != nil && a.outcome != kv.Read }

func (a *attempt) source() resident.Source {
	if a == nil {
		return nil
	}
	return a
}

// ReadBlock leaves every failure of the disk to a read that waits.
func (a *attempt) ReadBlock(file vfs.File, into []byte, offset int64) error {
	if a.bytes += len(into); a.bytes > maxAttemptBytes {
		a.outcome = kv.MustWait
		return errGivenUp
	}
	switch filled, fetching := a.engine.tryRead(file, into, offset); {
	case filled:
		return nil
	case fetching:
		a.outcome = max(a.outcome, kv.Fetching)
	default:
		a.outcome = kv.MustWait
	}
	return errGivenUp
}

func (e *Engine) tryRead(file vfs.File, into []byte, offset int64) (filled, fetching bool) {
	if e.cfg.tryRead != nil {
		return e.cfg.tryRead(file, into, offset)
	}
	return blocking.TryReadAt(file.Fd(), into, offset)
}

// mustRead is must for the error of a read, which may be part of an attempt.
func (e *Engine) mustRead(err error) {
	if !errors.Is(err, errGivenUp) {
		e.must(err)
	}
}
