package bulk

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/record"
)

// Once a shard has forgotten a round's ids, no try under them can take effect any more, and the records often tell which did.
//
//   - A record that is as its key's last line has it needs none of those lines.
//   - A record whose version is from before the round has had none.
//   - An absent record has had none if its shard knows that it has not been deleted since the round began.
//   - Each write takes the next LSN of its shard. If every LSN since the round began is the version of some record, nothing has
//     been written over or deleted since. A line that is not in its record was then never written.
//
// Otherwise a line may have been written and then changed or deleted by somebody else, and stays in doubt.

// lookedAtTogether bounds the records that are held at once.
const lookedAtTogether = 1024

// sight is what a key's shard has said of it.
type sight struct {
	// sent has the key's lines that may have been written, and any is some line of it.
	sent []*line
	any  *line
	// forgotten says that the shard refuses all their ids.
	forgotten bool
	// at is the shard's position, and version that of the record, or 0 if there is none.
	at      token.Position
	token   string
	version api.LSN
	// noDeleteAfter is nil if the shard has not said.
	noDeleteAfter *uint64
	// known says that the record came, if there is one. It is as the first of the sent lines, or as the last.
	known, isFirst, isLast bool
}

// settleForgotten marks the sent lines whose ids are forgotten, as far as their records tell.
func (r *importer) settleForgotten(ctx context.Context, lines []*line) error {
	keys := sightsOf(lines)
	waiting := slices.DeleteFunc(slices.Clone(keys), func(s *sight) bool { return len(s.sent) == 0 })
	idTime := func(s *sight) time.Time { return r.at.Batch.newestOf(s.sent) }
	noteAge := func(s *sight, answer *api.Error) { _, s.forgotten = idtime.Refused(answer) }
	if err := r.probe(ctx, waiting, idTime, false, noteAge); err != nil || !slices.ContainsFunc(waiting, func(s *sight) bool { return s.forgotten }) {
		return err
	}
	now := r.timeForIDs(ctx, soundLines(lines, sent))
	if err := r.probe(ctx, keys, func(*sight) time.Time { return now }, true, (*sight).note); err != nil {
		return err
	}
	shards := shardsSince(r.at.Batch.Before, keys)
	for _, s := range waiting {
		if !s.forgotten || s.at.Table != r.Table.Id || s.token == "" {
			continue
		}
		if count, sure := s.written(shards[eraOf(s.at)]); sure {
			r.addWitness(s.any, s.token)
			markFirst(s.sent, count)
		}
	}
	return nil
}

func sightsOf(lines []*line) (keys []*sight) {
	byKey := map[string]*sight{}
	for _, l := range lines {
		if l.doc == nil || l.key == "" {
			continue
		}
		if byKey[l.key] == nil {
			byKey[l.key] = &sight{any: l}
			keys = append(keys, byKey[l.key])
		}
		if l.mark == sent && l.refusal == nil {
			byKey[l.key].sent = append(byKey[l.key].sent, l)
		}
	}
	return keys
}

func markFirst(lines []*line, count int) {
	for i, l := range lines {
		if l.mark = unwritten; i < count {
			l.mark = written
		}
	}
}

// probe sends each key a delete that cannot take effect, under an id of some time, and passes on its refusal.
// With if_absent, that names the shard's position.
func (r *importer) probe(ctx context.Context, keys []*sight, idTime func(*sight) time.Time, withRecord bool, note func(*sight, *api.Error)) error {
	for left := range slices.Chunk(keys, lookedAtTogether) {
		for len(left) > 0 {
			if err := persist(ctx, func() (setback error) {
				writes := make([]*api.WriteRequest, len(left))
				for i, s := range left {
					writes[i] = &api.WriteRequest{
						Table: r.Table.Name, Op: api.WriteRequest_DELETE, Key: fieldsOf(s.any.doc, r.Table.Key), ReturnOnFailure: withRecord,
						IfAbsent: true, Condition: &api.Condition{Op: api.Condition_OR}, RequestId: schema.NewRequestID(idTime(s), rand.Uint64()).Bytes(),
					}
				}
				var again []*sight
				for i, answer := range r.Cluster.BulkWrite(ctx, writes, ctx.Done()) {
					if refusal := answer.GetError(); refusal != nil && !mayPass(refusal) {
						note(left[i], refusal)
					} else if again = append(again, left[i]); refusal != nil {
						setback = refusal
					}
				}
				if len(again) < len(left) {
					left = again
					return nil
				}
				return cmp.Or(ctx.Err(), setback, invalid("the cluster has not refused a delete that cannot succeed"))
			}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *sight) note(refusal *api.Error) {
	t, _ := token.Parse(refusal.Token)
	for _, at := range t.Positions {
		if at.Shard != 0 { // That one only names the table.
			s.at, s.token = at, refusal.Token
		}
	}
	s.noDeleteAfter = refusal.NoDeleteAfter
	s.version, s.known = refusal.Version, refusal.Version == 0 || len(refusal.Record) > 0
	if has := record.Map(refusal.Record); len(s.sent) > 0 {
		s.isFirst, s.isLast = record.Equal(has, record.Map(s.sent[0].doc)), record.Equal(has, record.Map(s.sent[len(s.sent)-1].doc))
	}
}

// shardSince is what one era of a shard has done since a round began.
type shardSince struct {
	// before is an LSN from before the round, or 0 if none is known.
	before, last api.LSN
	// current has the later LSNs that are a record's version.
	current map[api.LSN]bool
}

func eraOf(at token.Position) token.Position {
	return token.Position{Table: at.Table, Shard: at.Shard, Era: at.Era}
}

func shardsSince(before []string, keys []*sight) map[token.Position]*shardSince {
	shards := map[token.Position]*shardSince{}
	of := func(at token.Position) *shardSince {
		if shards[eraOf(at)] == nil {
			shards[eraOf(at)] = &shardSince{current: map[api.LSN]bool{}}
		}
		return shards[eraOf(at)]
	}
	for _, text := range before {
		t, _ := token.Parse(text)
		for _, at := range t.Positions {
			of(at).before = max(of(at).before, at.LSN)
		}
	}
	for _, s := range keys {
		shard := of(s.at)
		if shard.last = max(shard.last, s.at.LSN); s.version > shard.before {
			shard.current[s.version] = true
		}
	}
	return shards
}

// written returns how many of the key's sent lines need not be put. The others have certainly not been.
func (s *sight) written(shard *shardSince) (count int, sure bool) {
	undisturbed := shard.last-shard.before == api.LSN(len(shard.current))
	switch {
	case s.version != 0 && s.version <= shard.before:
		return 0, true
	case s.version == 0 && s.noDeleteAfter != nil && api.LSN(*s.noDeleteAfter) <= shard.before:
		return 0, true
	case undisturbed && s.known && s.isFirst:
		return 1, true
	case undisturbed && s.known:
		return 0, true
	}
	return len(s.sent), s.isLast
}
