// Package cdc applies another store's changes to a table: change data capture.
//
// A second table has, for each key, the position of the last change that it has taken, also if that was a delete. A record
// and its position change in one transaction, and only for a later position. So changes may come twice, in any order, and
// from several imports at once, and an import that has stopped needs no bookmark.
package cdc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup/handover"
	"github.com/ledgerline/ledgerline/internal/cli/bulk"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/record"
)

const (
	// A batch has at most so many changes or bytes, and ends earlier if the input pauses.
	batchChanges, batchBytes = 4096, 32 << 20
	inputPause               = 20 * time.Millisecond
	keysAtOnce               = 256
	// The changes that wait for a unique value take at most so many bytes.
	maxWaitingBytes = 256 << 20
	// patience is how long a change is tried again while the cluster is busy or down.
	patience, retryPause = time.Minute, 50 * time.Millisecond
)

// Change is one write of the source.
type Change struct {
	// Source names the other store's table, as far as the format does.
	Source string
	Position
	// Fields is the new record. That of a delete has at least the key.
	Fields  record.Doc
	Deletes bool

	// order is set with the Sequence. readAt, unless empty, is the sequence at which a row's snapshot was taken.
	order  logOrder
	readAt string
	// checkValues, unless nil, refuses fields that the format has not spelled as the source has them.
	checkValues func(record.Doc) error
	// mayLackLists says that a null may stand for a list that has not changed.
	mayLackLists bool

	line int64
	// item, unless 0, is its place among several on its line.
	item int
	key  string
	// refusal, unless nil, is what is wrong with it.
	refusal error
	// duplicate is why it waits, and told says that the user has heard of that.
	duplicate error
	told      bool
}

var formats = map[string]func(text []byte) ([]Change, error){"dynamodb": fromDynamoDB, "debezium": fromDebezium}

// Counts says what has become of the changes. Skipped ones were no later than their key's last.
type Counts struct {
	Applied int64 `json:"applied"`
	Skipped int64 `json:"skipped"`
	Refused int64 `json:"refused"`
}

// Import applies one input to a table.
type Import struct {
	Client *client.Client
	Table  *api.Table
	Format string
	// Warn is told of each change that is left out for a fault, or held back while the input is quiet. Its calls do not overlap.
	Warn func(line int64, reason error)

	counts Counts
	source string
	// waiting has the changes that a unique index has refused. The one that frees the value may come later.
	waiting      []*Change
	waitingBytes int
}

// Run returns what it has done, also with an error. It stops where the input is malformed.
func (im *Import) Run(ctx context.Context, input io.Reader) (Counts, error) {
	if formats[im.Format] == nil {
		return Counts{}, errors.New("--changes needs --format dynamodb or --format debezium")
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	changes := make(chan *Change, keysAtOnce)
	var malformed error
	go func() { // It is not waited for, since nothing interrupts the read of a pipe.
		defer close(changes)
		malformed = im.read(ctx, input, changes)
	}()
	var err error
	for more := true; more && err == nil; {
		var batch []*Change
		batch, more = nextBatch(ctx, changes)
		err = cmp.Or(ctx.Err(), im.applyBatch(ctx, batch))
		// Somebody may take a quiet pipe's last change as the sign that all have been applied.
		if err == nil && len(changes) == 0 {
			err = im.applyWaiting(ctx, more)
		}
	}
	for _, c := range im.waiting {
		im.refuse(c, c.duplicate)
	}
	if err != nil {
		return im.counts, err
	}
	return im.counts, malformed
}

func (im *Import) read(ctx context.Context, input io.Reader, into chan<- *Change) error {
	send := func(changes ...Change) error {
		for _, c := range changes {
			select {
			case into <- &c:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	}
	var marks passedMarks
	err := bulk.EachJSON(input, func(line int64, text []byte) error {
		changes, err := formats[im.Format](text)
		if errors.Is(err, errTruncated) {
			return fmt.Errorf("line %d: %w", line, err)
		} else if err != nil {
			changes = []Change{{refusal: err}}
		}
		var earlier []Change
		for i := range changes {
			c := &changes[i]
			if c.line = line; c.refusal == nil {
				c.refusal = c.prepare(im.Table)
			}
			if c.Marks != nil && c.key != "" {
				earlier = append(earlier, marks.addTo(c)...)
			}
		}
		return send(append(earlier, changes...)...)
	})
	return cmp.Or(err, send(marks.end()...))
}

func (c *Change) prepare(table *api.Table) error {
	if err := record.Check(c.Fields); err != nil {
		return err
	}
	key, err := schema.Key(table, c.Fields)
	if err != nil {
		return err
	}
	if c.key = string(key); c.Deletes {
		c.Fields = keys.Document(table.Key, key)
	} else {
		c.Digest = digestOf(record.Map(c.Fields))
	}
	if c.checkValues == nil {
		return nil
	}
	return c.checkValues(c.Fields)
}

func digestOf(v record.Value) string { return strconv.FormatUint(schema.ValueFingerprint(v), 36) }

func nextBatch(ctx context.Context, changes <-chan *Change) (batch []*Change, more bool) {
	var full <-chan time.Time
	for size := 0; len(batch) < batchChanges && size < batchBytes; {
		select {
		case c, open := <-changes:
			if !open {
				return batch, false
			}
			if batch, size = append(batch, c), size+len(c.Fields); full == nil {
				full = time.After(inputPause)
			}
		case <-full:
			return batch, true
		case <-ctx.Done():
			return nil, false
		}
	}
	return batch, true
}

func (im *Import) refuse(c *Change, reason error) {
	im.counts.Refused++
	im.warn(c, reason)
}

func (im *Import) warn(c *Change, reason error) {
	if c.item > 0 {
		reason = fmt.Errorf("record %d of its Records: %w", c.item, reason)
	}
	im.Warn(c.line, reason)
}

// applyBatch gives each key its last change, side by side. If that is refused, the key's changes are made one by one, in
// the input's order, so that only the faulty ones are left out.
func (im *Import) applyBatch(ctx context.Context, batch []*Change) error {
	for _, c := range batch {
		if c.refusal == nil && im.source == "" {
			if err := im.openPositions(ctx, c.Source); err != nil {
				return err
			}
		}
		if c.refusal == nil && c.Source != im.source {
			c.refusal = fmt.Errorf("it is a change of %q, and table %s follows %q; "+
				"if that is a partition, set the connector's publish.via.partition.root", c.Source, im.Table.Name, im.source)
		}
		if c.refusal != nil {
			im.refuse(c, c.refusal)
		}
	}
	batch = slices.DeleteFunc(batch, func(c *Change) bool { return c.refusal != nil })
	lines, refused := byKey(batch), map[string]bool{}
	applied, refusals := make([]int, len(lines)), make([]error, len(lines))
	workers, working := errgroup.WithContext(ctx)
	workers.SetLimit(keysAtOnce)
	for i, line := range lines {
		workers.Go(func() (err error) {
			applied[i], refusals[i], err = im.apply(working, line)
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	for i, line := range lines {
		if refused[line[0].key] = refusals[i] != nil; refusals[i] == nil {
			im.count(applied[i], len(line))
		}
	}
	return im.applyInTurn(ctx, slices.DeleteFunc(batch, func(c *Change) bool { return !refused[c.key] }))
}

func (im *Import) count(applied, of int) {
	im.counts.Applied += int64(applied)
	im.counts.Skipped += int64(of - applied)
}

func (im *Import) applyInTurn(ctx context.Context, changes []*Change) error {
	for _, c := range changes {
		switch applied, refusal, err := im.apply(ctx, []*Change{c}); {
		case err != nil:
			return err
		case refusal == nil:
			im.count(applied, 1)
		case errors.Is(refusal, client.ErrDuplicate) && im.waitingBytes < maxWaitingBytes:
			im.wait(c, refusal)
		default:
			im.refuse(c, refusal)
		}
	}
	return nil
}

func (im *Import) wait(c *Change, duplicate error) {
	c.duplicate, im.waiting, im.waitingBytes = duplicate, append(im.waiting, c), im.waitingBytes+len(c.Fields)
}

// applyWaiting makes each change after those that free its unique values, or together with them. The others wait on.
func (im *Import) applyWaiting(ctx context.Context, moreToCome bool) error {
	var lines [][]*Change
	var records [][]byte
	var passed int
	for _, line := range byKey(im.waiting) {
		switch _, writes, err := im.plan(ctx, line); {
		case isRefusal(err) && ctx.Err() == nil: // They go on waiting, and are told so below.
			lines, records = append(lines, line), append(records, nil)
		case err != nil:
			return err
		case writes == nil: // A later change has passed them.
			passed += len(line)
		default:
			lines, records = append(lines, line), append(records, writes[1].Fields)
		}
	}
	groups, _, err := handover.Order(ctx, im.Client, im.Table, records)
	if err != nil {
		return err
	}
	im.count(0, passed)
	im.waiting, im.waitingBytes = nil, 0
	for _, group := range groups {
		var together [][]*Change
		for _, at := range group {
			together = append(together, lines[at])
		}
		all, applied, refusal := slices.Concat(together...), 0, err
		if err == nil {
			applied, refusal, err = im.apply(ctx, together...)
		}
		if refusal = cmp.Or(refusal, err); refusal == nil {
			im.count(applied, len(all))
			continue
		}
		if len(group) > 1 {
			refusal = fmt.Errorf("%d records pass their unique values round, which takes one transaction: %w", len(group), refusal)
		}
		for _, c := range all {
			if im.wait(c, refusal); moreToCome && !c.told {
				c.told = true
				im.warn(c, fmt.Errorf("it is held back until a later change makes room: %w", refusal))
			}
		}
	}
	return err
}

// byKey keeps the order of each key's changes.
func byKey(changes []*Change) (lines [][]*Change) {
	place := map[string]int{}
	for _, c := range changes {
		if at, known := place[c.key]; known {
			lines[at] = append(lines[at], c)
		} else {
			place[c.key], lines = len(lines), append(lines, []*Change{c})
		}
	}
	return lines
}

// apply takes some keys' changes in one transaction, and returns how many were later than those before. It is safe for concurrent use.
func (im *Import) apply(ctx context.Context, lines ...[]*Change) (applied int, refusal, _ error) {
	for began := time.Now(); ; time.Sleep(retryPause) {
		applied, err := im.try(ctx, lines)
		e, _ := errors.AsType[*api.Error](err)
		switch code := e.GetCode(); {
		case err == nil:
			return applied, nil, nil
		case ctx.Err() != nil, e.GetReason() == api.Error_STANDBY, time.Since(began) > patience:
			return 0, nil, err
		case isRefusal(err):
			return 0, err, nil
		case code == api.Error_NOT_FOUND, code == api.Error_FORBIDDEN, code == api.Error_UNAUTHENTICATED:
			return 0, nil, err
		}
	}
}

// isRefusal reports whether an error is the fault of a change, and not of the cluster.
func isRefusal(err error) bool {
	e, isOfCluster := errors.AsType[*api.Error](err)
	return err != nil && (!isOfCluster || e.Code == api.Error_INVALID || e.Code == api.Error_DUPLICATE)
}
