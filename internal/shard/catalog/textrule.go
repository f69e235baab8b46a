package catalog

import (
	"fmt"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/record"
)

// A case-insensitive index from data format 3 tells a composed accent from a combining one. If it is unique, one email
// could so have two accounts. Hence it is replaced by a shadow that normalizes text, while it goes on serving.
// That fails if two records have such spellings already. The status then names them, and the next creation of the index tries again.

// spellingsFailure begins the failure of an index that could not be normalized.
const spellingsFailure = "it still tells composed accents from combining ones"

// chooseTextRule fixes how a new index compares text. Its rebuilds keep that, and so does its restore
// from a backup: under another rule, two records that it had accepted could be duplicates, and fail the build.
func chooseTextRule(def *api.IndexDefinition, restored bool) {
	def.Normalized = def.CaseInsensitive && (def.Normalized || !restored)
}

// mustNormalize waits for data format 5, since an older leader of the catalog would cancel the shadow.
func (l *leader) mustNormalize(t *api.Table, x *api.Index) bool {
	def := x.Definition
	return def.Unique && def.CaseInsensitive && !def.Normalized && x.Failure == "" && !t.Restoring &&
		version.Has(l.ahead.Format, version.NormalizingShadows)
}

func (l *leader) normalize(e *edit, t *api.Table, x *api.Index) {
	l.term.Log().Info("normalizing index", "table", t.Name, "index", x.Name)
	shadow := shadowOf(x, x.Definition.Shards, nil, x.Isolated)
	shadow.Definition.Normalized = true
	addBuild(e, t, shadow)
}

// failureToNormalize says what stands in the way. One of the lists is not empty.
func failureToNormalize(duplicates []*api.Duplicate, unindexable []*api.Unindexable) string {
	const mend = "; change or delete what is in the way, then repeat `ledgerline index create`"
	if len(duplicates) == 0 {
		return fmt.Sprintf("%s, and could not otherwise hold record %.200v%s", spellingsFailure, record.Doc(unindexable[0].Key), mend)
	}
	var keys []string
	for _, key := range duplicates[0].Keys[:min(len(duplicates[0].Keys), 2)] {
		keys = append(keys, fmt.Sprintf("%.200v", record.Doc(key)))
	}
	return fmt.Sprintf("%s, since records %s differ only in those%s", spellingsFailure, strings.Join(keys, " and "), mend)
}

func failedToNormalize(x *api.Index) bool { return strings.HasPrefix(x.Failure, spellingsFailure) }
