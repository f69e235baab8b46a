package oracle

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// The orders that one part wrote are scattered over the table, and so are those of one merchant. To compare lists of
// them, every part would have to scan the whole table. In a large run the parts compare checksums instead, which do not
// depend on who adds a row or in what order. Each part reads its share of the table and of each index, and adds what
// one side of a comparison has and subtracts what the other has. Once all parts' tallies are joined, nothing is left.

// ledgerBuckets is large enough that a few differences mostly fall into different buckets, which then name them.
const ledgerBuckets = 256

// Ledger is the difference between two sets of records, each of which has one value. The zero Ledger is none.
type Ledger [ledgerBuckets]bucket

// bucket has sums over its records, which may overflow.
type bucket struct {
	Count int64  `json:"n,omitempty"`
	IDs   int64  `json:"ids,omitempty"`
	Hash  uint64 `json:"hash,omitempty"`
}

// Add enters a record of the first set.
func (l *Ledger) Add(id, value int64) { l.enter(1, id, value) }

// Subtract enters a record of the second set.
func (l *Ledger) Subtract(id, value int64) { l.enter(-1, id, value) }

func (l *Ledger) enter(sign, id, value int64) {
	hash := rand.NewPCG(uint64(value), uint64(id)).Uint64()
	l[(hash>>32)%ledgerBuckets].add(bucket{sign, sign * id, uint64(sign) * hash})
}

func (b *bucket) add(other bucket) {
	b.Count, b.IDs, b.Hash = b.Count+other.Count, b.IDs+other.IDs, b.Hash+other.Hash
}

// Join adds another ledger's entries.
func (l *Ledger) Join(other *Ledger) {
	for i := range l {
		l[i].add(other[i])
	}
}

// difference describes what is left, and is empty if nothing is.
func (l *Ledger) difference() string {
	differing, example := 0, ""
	for _, b := range l {
		if b != (bucket{}) {
			differing++
		}
		if b.Count == 1 || b.Count == -1 {
			example = fmt.Sprint(", probably including id ", b.Count*b.IDs)
		}
	}
	if differing == 0 {
		return ""
	}
	return fmt.Sprintf("at least %d rows differ%s", differing, example)
}

// Tally is what some parts of a run have found in a shared audit.
type Tally struct {
	Parts []quillmart.Part `json:"parts"`
	// Each ledger compares the table with something: with the open orders that the parts have written, with the index
	// by merchant, and with the index by status.
	Written    Ledger `json:"written"`
	ByMerchant Ledger `json:"by_merchant"`
	ByStatus   Ledger `json:"by_status"`
	// These compare the accounts' table with the loaded accounts as the parts have left them, and with the index by email.
	Accounts Ledger `json:"accounts"`
	ByEmail  Ledger `json:"by_email"`
	// NewAccounts is how many more the table has than were loaded or are known to have signed up.
	NewAccounts int64 `json:"new_accounts"`
}

// Join adds the tally of other parts.
func (t *Tally) Join(other *Tally) {
	t.Parts = append(t.Parts, other.Parts...)
	t.Written.Join(&other.Written)
	t.ByMerchant.Join(&other.ByMerchant)
	t.ByStatus.Join(&other.ByStatus)
	t.Accounts.Join(&other.Accounts)
	t.ByEmail.Join(&other.ByEmail)
	t.NewAccounts += other.NewAccounts
}

// Complete reports whether it has every part of a run exactly once.
func (t *Tally) Complete() bool {
	count := int64(len(t.Parts))
	for index := range count {
		if !slices.Contains(t.Parts, quillmart.Part{Index: index, Count: count}) {
			return false
		}
	}
	return count > 0
}

// Wrong returns what a complete tally shows, in the manner of [Oracle.TakeWrong].
func (t *Tally) Wrong() (counts map[string]int64, examples []string) {
	counts = map[string]int64{}
	check := func(l *Ledger, kind, other string) {
		if difference := l.difference(); difference != "" {
			counts[kind]++
			examples = append(examples, fmt.Sprintf("%s: between the table and %s, %s", kind, other, difference))
		}
	}
	check(&t.Written, LostWrite, "what was written")
	check(&t.ByMerchant, IndexDiverged, "the index by merchant")
	check(&t.ByStatus, IndexDiverged, "the index by status")
	check(&t.Accounts, LostWrite, "the emails that were written")
	check(&t.ByEmail, IndexDiverged, "the index by email")
	if t.NewAccounts < 0 {
		counts[LostWrite]++
		examples = append(examples, fmt.Sprintf("%s: the table lacks %d accounts that signed up", LostWrite, -t.NewAccounts))
	}
	return counts, examples
}
