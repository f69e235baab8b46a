package oracle

import (
	"sync"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// account is a loaded account of this part. An email that it gives up is never used again.
type account struct {
	sync.Mutex
	email, former string
	// changes is raised when a change of email begins, and again when its outcome is known.
	changes uint32
}

// Holder is an account as it was before a call.
type Holder struct {
	quillmart.Account
	// Former is an email that it has given up, if any.
	Former  string
	changes uint32
}

func (o *Oracle) account(id int64) *account {
	return &o.accounts[(id-o.part.After(0))/o.part.Count]
}

func (a *account) holder(id int64) Holder {
	h := Holder{quillmart.Account{ID: id, Email: a.email}, a.former, a.changes}
	if h.Email == "" {
		h.Email = quillmart.Email(id) // left unsaid, so that the collector has little to follow
	}
	return h
}

func (o *Oracle) loaded(id int64) bool { return id >= 1 && id <= o.data.Accounts && o.part.Owns(id) }

// HasAccount tells of an account that is in the store. Without it, a loaded account has its first email.
func (o *Oracle) HasAccount(found quillmart.Account) {
	if o.loaded(found.ID) && found.Email != quillmart.Email(found.ID) {
		o.account(found.ID).email = found.Email
	}
}

// Active turns a uniform number in [0, 1) into an active account.
func (o *Oracle) Active(u float64) Holder {
	id := o.part.After(0) + (o.active.Rank(u)-1)*o.part.Count
	a := o.account(id)
	a.Lock()
	defer a.Unlock()
	return a.holder(id)
}

// kept reports whether the account has surely had its email ever since h was taken.
func (o *Oracle) kept(h Holder) bool {
	a := o.account(h.ID)
	a.Lock()
	defer a.Unlock()
	return a.changes == h.changes && h.changes%2 == 0
}

// CheckLogin judges a login with the holder's email.
func (o *Oracle) CheckLogin(h Holder, got quillmart.Account) {
	hit := got.ID == h.ID && got.Email == h.Email
	if !hit && (got.ID != 0 || o.kept(h)) {
		o.Wrong(BadLogin, "%s belongs to account %d, but gave %+v", h.Email, h.ID, got)
	}
}

// CheckStranger judges a login with an email that nobody has.
func (o *Oracle) CheckStranger(email string, got quillmart.Account) {
	if got.ID != 0 {
		o.Wrong(BadLogin, "%s belongs to nobody, but gave %+v", email, got)
	}
}

// BeginChange reserves an account for a change of email, unless it has or had
// another since h was taken. Follow with EndChange or EndTheft.
func (o *Oracle) BeginChange(h Holder) bool {
	a := o.account(h.ID)
	a.Lock()
	defer a.Unlock()
	if a.changes != h.changes || h.changes%2 == 1 {
		return false
	}
	a.changes++
	return true
}

// EndChange notes how a change of email ended, and a rival's claim to the same
// email. The account stays reserved for as long as that claim may arrive: if it
// gave the email up again, the rival could rightly win it too.
func (o *Oracle) EndChange(h Holder, to string, own, rival Outcome) {
	a := o.account(h.ID)
	a.Lock()
	defer a.Unlock()
	if own == Written {
		a.email, a.former = to, h.Email
	}
	if own != Unknown && rival != Unknown {
		a.changes++
	}
}

// SignedUp notes that there is one more account.
func (o *Oracle) SignedUp() { o.signups.Add(1) }

// SignUps returns how many there have surely been.
func (o *Oracle) SignUps() int64 { return o.signups.Load() }

// AllAccounts yields this part's loaded accounts at rest, and for each whether its email is sure.
func (o *Oracle) AllAccounts(yield func(quillmart.Account, bool) bool) {
	for id := o.part.After(0); id <= o.data.Accounts; id += o.part.Count {
		if h := o.account(id).holder(id); !yield(h.Account, o.kept(h)) {
			return
		}
	}
}

// CheckClaims judges the errors of all the writes that ever claimed a new email.
func (o *Oracle) CheckClaims(email string, errs ...error) {
	var count [Unknown + 1]int
	duplicate := false
	for _, err := range errs {
		count[OutcomeOf(err)]++
		duplicate = duplicate || quillmart.Code(err) == api.Error_DUPLICATE
	}
	if count[Written] > 1 {
		o.Wrong(TwoOwners, "%d writes won %s", count[Written], email)
	}
	if duplicate && count[Refused] == len(errs) {
		o.Wrong(FalseRefusal, "%s is a duplicate, but none of %d writes won it", email, len(errs))
	}
}

// EndTheft stands in for EndChange after a sign-up with the holder's email.
func (o *Oracle) EndTheft(h Holder, thief Outcome) {
	if thief == Written {
		o.Wrong(TwoOwners, "a sign-up won %s, which belongs to account %d", h.Email, h.ID)
	}
	o.EndChange(h, "", Refused, thief)
}

// CheckAccounts judges this part's accounts as the table has them at rest.
func (o *Oracle) CheckAccounts(table []quillmart.Account) {
	loaded := 0
	for _, found := range table {
		if !o.loaded(found.ID) {
			continue
		}
		loaded++
		if h := o.account(found.ID).holder(found.ID); found.Email != h.Email && o.kept(h) {
			o.Wrong(LostWrite, "account %d has %s instead of %s", h.ID, found.Email, h.Email)
		}
	}
	if later := int64(len(table) - loaded); loaded != len(o.accounts) || later < o.signups.Load() {
		o.Wrong(LostWrite, "the table has %d of %d loaded accounts, and %d of %d that signed up",
			loaded, len(o.accounts), later, o.signups.Load())
	}
}
