package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/sys/parallel"
)

// A line that is put twice can undo a later write, and only its request id keeps the cluster from putting it twice.
// So a batch is written in rounds, by three rules:
//
//  1. A round's ids are saved before any is sent. After a crash its lines are sent again under the same ids, as retries.
//  2. A line gets another id only once it is known not to have been written. A refusal may be kept under the old one.
//  3. In a round a line is sent only after all earlier ones of its key were written. A refusal need not be kept, so
//     after a crash the refused line could otherwise succeed, on top of its successor. For that reason a line that frees a
//     unique value waits for all earlier ones of its run.
//
// A retry also makes a write that was never sent. So no line is retried ahead of an earlier one of its run, which gets a new id first.
// A line whose id the cluster has forgotten stays in doubt, unless its record tells: see forgotten.go.

const (
	// writers is how many single writes are in flight at once, or wait for room on the link.
	writers = 1024
	// setbackPause keeps a writer from hurrying from one refusal for overload to the next.
	setbackPause = 20 * time.Millisecond
	// maxTimeTries bounds the shards that are asked the time. One that is reached only by way of another node never tells it.
	maxTimeTries = 3
)

// write deals with every line of a batch. It gives up on rounds that have long settled nothing.
func (r *importer) write(ctx context.Context, b *batch) error {
	if r.at.Batch.Marks != "" {
		open := openLines(b.lines)
		if err := r.settleForgotten(ctx, b.lines); err != nil {
			return err
		}
		r.settle(b.lines, open)
	}
	for slices.ContainsFunc(b.lines, (*line).open) {
		if err := persist(ctx, func() error { return r.round(ctx, b) }); err != nil {
			return err
		}
	}
	return nil
}

func (l *line) open() bool { return l.mark == unwritten || l.mark == sent }

func openLines(lines []*line) []*line {
	return slices.DeleteFunc(slices.Clone(lines), func(l *line) bool { return !l.open() })
}

// settle brings the position up to date with the lines that were open.
func (r *importer) settle(lines, open []*line) {
	for _, l := range open {
		r.count(l)
	}
	r.at.Batch.Marks, r.at.Witnesses = string(marksOf(lines)), r.written.list()
}

// round settles the lines that have been sent, if there are any, and otherwise sends the unwritten ones.
func (r *importer) round(ctx context.Context, b *batch) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	lines, due, ahead := b.lines, sent, r.at
	if !slices.ContainsFunc(lines, func(l *line) bool { return l.mark == sent }) {
		due = unwritten
		marks := marksOf(lines)
		for i, l := range lines {
			if l.mark == unwritten && l.refusal == nil {
				marks[i] = sent
			}
		}
		ahead.Batch = Batch{Marks: string(marks), Millis: r.timeForIDs(ctx, soundLines(lines, unwritten)).UnixMilli(), Seed: rand.Uint64(), Runs: b.runs}
		for _, w := range ahead.Witnesses {
			ahead.Batch.Before = append(ahead.Batch.Before, w.Token)
		}
	} else if early := b.runs.aheadOfSent(lines); len(early) > 0 {
		draw := Draw{r.timeForIDs(ctx, early).UnixMilli(), rand.Uint64()}
		ahead.Batch.Redrawn = map[int64]Draw{}
		maps.Copy(ahead.Batch.Redrawn, r.at.Batch.Redrawn)
		for _, l := range early {
			l.mark, ahead.Batch.Redrawn[l.number] = sent, draw
		}
		ahead.Batch.Marks = string(marksOf(lines))
	}
	if err := r.Reached(ahead); err != nil {
		return err
	}
	r.at = ahead

	open := openLines(lines)
	setback, err := r.send(ctx, b.runs.group(lines, due))
	r.settle(lines, open)
	if err == nil && !slices.ContainsFunc(open, func(l *line) bool { return !l.open() }) {
		return setback
	}
	return err
}

// timeForIDs goes by the cluster's time. A line whose id is of a wrong time would stay in doubt after any failover, since the refusal of a retry says nothing of the first try.
func (r *importer) timeForIDs(ctx context.Context, lines []*line) time.Time {
	for try := 0; try < maxTimeTries && len(lines) > 0 && r.usable.IsZero(); try++ {
		err := r.askTime(ctx, lines[try*len(lines)/maxTimeTries])
		if usable, refused := idtime.Refused(err); refused {
			r.usable, r.clockError = usable, time.Since(usable)
		} else if !mayPass(err) {
			break // The lines will meet the same error.
		}
	}
	usable := r.usable
	if r.usable = (time.Time{}); !usable.IsZero() {
		return usable
	}
	return time.Now().Add(-r.clockError)
}

// askTime has a line's shard refuse an id of the last time that there is, and so name a usable one. The write's condition never holds.
func (r *importer) askTime(ctx context.Context, l *line) error {
	key := fieldsOf(l.doc, r.Table.Key)
	_, err := r.Cluster.Write(ctx, &api.WriteRequest{
		Table: r.Table.Name, Op: api.WriteRequest_DELETE, Key: key, IfVersion: new(api.LSN(math.MaxUint64)),
		RequestId: schema.NewRequestID(time.UnixMilli(1<<48-1), rand.Uint64()).Bytes(),
	})
	return err
}

func marksOf(lines []*line) []mark {
	marks := make([]mark, len(lines))
	for i, l := range lines {
		marks[i] = l.mark
	}
	return marks
}

// soundLines returns those that have a mark, and are not refused.
func soundLines(lines []*line, m mark) []*line {
	return slices.DeleteFunc(slices.Clone(lines), func(l *line) bool { return l.mark != m || l.refusal != nil })
}

// count takes note of what has become of a line that was open before the round.
func (r *importer) count(l *line) {
	switch {
	case l.skipped:
		r.at.Skipped++
		return
	case l.mark == written:
		r.at.Imported++
		return
	case l.refusal == nil:
		return
	case errors.Is(l.refusal, ErrInDoubt):
		r.at.InDoubt++
	default:
		r.at.Refused++
	}
	r.Refused(l.number, l.refusal)
	l.mark, l.refusal = leftOut, nil
}

// send puts the lines of each run in order, and runs side by side. A setback is why some line needs another round.
func (r *importer) send(ctx context.Context, runs [][]*line) (setback, err error) {
	runs = r.sendFirstLines(ctx, runs)
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(writers)
	for _, run := range runs {
		group.Go(func() error {
			l, err := r.putRun(ctx, run)
			if err == nil {
				return nil
			}
			usable, untimely := idtime.Refused(err)
			switch {
			case untimely:
				err = api.Errorf(api.Error_UNAVAILABLE, "the cluster takes no request id: %v", err)
			case l.mark == unwritten && mayPass(err):
				time.Sleep(setbackPause + rand.N(setbackPause))
			default:
				return fmt.Errorf("%s %d: %w", r.unit, l.number, err)
			}
			mu.Lock()
			defer mu.Unlock()
			if setback = fmt.Errorf("%s %d: %w", r.unit, l.number, err); untimely {
				r.usable, r.clockError = usable, time.Since(usable)
			}
			return nil
		})
	}
	err = group.Wait()
	return setback, err
}

// sendFirstLines makes the first try of each run's first line, all in one bulk write. As a rule that is all that a run
// needs. It returns the others.
func (r *importer) sendFirstLines(ctx context.Context, runs [][]*line) (unfinished [][]*line) {
	if len(runs) == 0 || runs[0][0].mark == sent { // All lines of a round have the same mark.
		return runs
	}
	writes := make([]*api.WriteRequest, len(runs))
	parallel.For(len(runs), func(i int) { writes[i] = r.request(runs[i][0], false) })
	answers, finished := r.Cluster.BulkWrite(context.WithoutCancel(ctx), writes, ctx.Done()), make([]bool, len(runs))
	parallel.For(len(runs), func(i int) {
		first, answer := runs[i][0], answers[i]
		if finished[i] = len(runs[i]) == 1 && answer.GetReply() != nil && !r.strayed(answer.Reply); finished[i] {
			first.mark = written
			r.addWitness(first, answer.Reply.Token)
		} else {
			first.answer = answer
		}
	})
	for i, run := range runs {
		if !finished[i] {
			unfinished = append(unfinished, run)
		}
	}
	return unfinished
}

func (r *importer) request(l *line, retry bool) *api.WriteRequest {
	return &api.WriteRequest{
		Table: r.Table.Name, Fields: l.doc, IfAbsent: r.IfAbsent, RequestId: r.at.Batch.requestID(l), Retry: retry,
	}
}

// strayed reports whether a write has gone to another table. Writes go to whichever table has the name.
func (r *importer) strayed(reply *api.WriteReply) bool {
	t, _ := token.Parse(reply.Token)
	return slices.ContainsFunc(t.Positions, func(p token.Position) bool { return p.Table != r.Table.Id })
}

func (r *importer) addWitness(l *line, token string) {
	partition := r.Table.Key[:cmp.Or(int(r.Table.PartitionFields), len(r.Table.Key))]
	r.written.add(token, func() []byte { return fieldsOf(l.doc, partition) })
}

// try sends a line once, unless a bulk write has just done so.
func (r *importer) try(ctx context.Context, l *line, retry bool) (*api.WriteReply, error) {
	answer := l.answer
	if l.answer = nil; answer == nil {
		// As a bulk write it waits for room on the link. It is never abandoned, since it would be in doubt.
		answer = r.Cluster.BulkWrite(context.WithoutCancel(ctx), []*api.WriteRequest{r.request(l, retry)}, ctx.Done())[0]
	}
	switch {
	case answer == nil && retry:
		return nil, fmt.Errorf("%w (%w)", api.Errorf(api.Error_OUTCOME_UNKNOWN, "it was not sent again"), ctx.Err())
	case answer == nil:
		return nil, ctx.Err()
	case answer.Error != nil:
		return nil, answer.Error
	}
	return answer.Reply, nil
}

// putRun stops at the first line that is neither written nor refused, and returns it.
// By the third rule it also stops after a refused line whose key comes again, or that a line which frees a value follows.
func (r *importer) putRun(ctx context.Context, run []*line) (*line, error) {
	for i, l := range run {
		if err := ctx.Err(); err != nil && l.answer == nil {
			return l, err
		}
		err := r.put(ctx, l)
		if err == nil {
			continue
		}
		rest := run[i+1:]
		ends := slices.ContainsFunc(rest, func(later *line) bool { return later.key == l.key || later.frees })
		if ends && l.mark == unwritten { // An earlier import has stopped here too, and so has sent none of the rest.
			for _, later := range rest {
				later.mark = unwritten
			}
		}
		if !refuses(err, l) {
			return l, err
		}
		if l.refusal = err; ends {
			break
		}
	}
	return nil, nil
}

// refuses reports whether an error is the final answer for a line.
func refuses(err error, l *line) bool {
	_, untimely := idtime.Refused(err)
	final := errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrDuplicate)
	if e, _ := errors.AsType[*api.Error](err); e.GetReason() == api.Error_STANDBY || e.GetReason() == api.Error_NEEDS_UPGRADE {
		final = false // That is no fault of the line's.
	}
	return !untimely && (errors.Is(err, ErrInDoubt) || l.mark == unwritten && final)
}

// put sends a line under its id until its outcome is known, and marks it by that.
func (r *importer) put(ctx context.Context, l *line) error {
	var strayed bool
	write := func(retry bool) error {
		reply, err := r.try(ctx, l, retry)
		if strayed = err == nil && r.strayed(reply); err == nil && !strayed {
			r.addWitness(l, reply.Token)
		}
		return err
	}
	var outcome error
	if err := persistBeside(ctx, &r.outcomes, func() error {
		retry := l.mark == sent
		l.mark = sent
		if outcome = write(retry); !errors.Is(outcome, client.ErrOutcomeUnknown) {
			return nil
		} else if !retry || ctx.Err() != nil {
			return outcome
		}
		// A retry gets the same error in an outage as for a forgotten id. A first try is told which, but its other refusals speak only of itself.
		err := write(false)
		if _, forgotten := idtime.Refused(err); forgotten {
			return ErrInDoubt
		} else if err == nil {
			outcome = nil
		}
		return outcome
	}); err != nil {
		return err
	}
	if l.mark, l.skipped = written, errors.Is(outcome, client.ErrConditionFailed); l.skipped {
		refusal, _ := errors.AsType[*api.Error](outcome)
		r.addWitness(l, refusal.GetToken())
		return nil
	} else if outcome != nil {
		l.mark = unwritten
	} else if strayed {
		return fmt.Errorf("table %s was dropped during the import, and the lines until then with it; the new table of that name has got this one, and perhaps others near it", r.Table.Name)
	}
	return outcome
}
