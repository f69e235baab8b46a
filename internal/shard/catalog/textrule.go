package catalog

import (
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// A case-insensitive index from data format 3 tells a composed accent from a combining one. If it is unique, one email
// could so have two accounts. Hence it is replaced by a shadow that normalizes text, while it goes on serving.
// That fails if two records have such spellings already. The status then says so, and the next creation of the index tries again.

const (
	// spellingsFailure begins the failure of an index that could not be normalized. Version 0.2.0 went on to quote records' keys.
	spellingsFailure = "it still tells composed accents from combining ones"
	// failureToNormalize quotes none, since a key for the status alone is shown it.
	failureToNormalize = spellingsFailure + ", since some records would not fit it otherwise. To list them, create the same index under " +
		"another name, which fails. Change or delete them, then repeat `ledgerline index create` for this one"
)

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

func failedToNormalize(x *api.Index) bool { return strings.HasPrefix(x.Failure, spellingsFailure) }
