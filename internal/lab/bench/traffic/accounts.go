package traffic

import (
	"context"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/bench/oracle"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

func (w *worker) login(due oracle.Time) {
	h := w.Oracle.Active(w.rng.Float64())
	if w.rng.IntN(strangerOdds) == 0 {
		// An email that was given up is the harder case, since the index once had it.
		h.ID, h.Email = 0, h.Former
		if h.Email == "" || w.rng.IntN(2) == 0 {
			h.Email = quillmart.Email(-w.rng.Int64())
		}
	}
	got, err := w.client.Login(w.ctx, h.Email)
	now := w.now()
	w.finish(report.Login, due, now, err)
	if w.seen.add(w.client, h.Email) {
		w.record(report.FirstLogin, due, now, err != nil)
	}
	if w.Bystanders != nil && w.Bystanders.Login(h.Email, h.ID) {
		w.record(report.LoginApart, due, now, err != nil)
	}
	if err == nil && h.ID == 0 {
		w.Oracle.CheckStranger(h.Email, got)
	} else if err == nil {
		w.Oracle.CheckLogin(h, got)
	}
}

func (w *worker) signUp(j job) {
	if h := w.Oracle.Active(w.rng.Float64()); w.rng.IntN(raceOdds) == 0 && w.Oracle.BeginChange(h) {
		w.Oracle.EndTheft(h, oracle.OutcomeOf(w.signUpAs(w.ctx, w.client, h.Email, j.due)))
		return
	}
	w.claim(j, func(email string) error { return w.signUpAs(w.ctx, w.client, email, j.due) })
}

func (d *dispatcher) signUpAs(ctx context.Context, c client, email string, due oracle.Time) error {
	account := d.Data.Account(d.Oracle.NewID(d.now()))
	account.Email = email
	err := c.SignUp(ctx, account)
	if err == nil {
		d.Oracle.SignedUp()
	}
	d.finishClaim(report.Signup, due, err)
	return err
}

func (w *worker) changeEmail(j job) {
	for range draws {
		if h := w.Oracle.Active(w.rng.Float64()); w.Oracle.BeginChange(h) {
			email, own, rival := w.claim(j, func(email string) error {
				err := w.client.ChangeEmail(w.ctx, h.Account, email)
				w.finishClaim(report.ChangeEmail, j.due, err)
				return err
			})
			w.Oracle.EndChange(h, email, own, rival)
			return
		}
	}
	w.finish(report.ChangeEmail, j.due, j.due, errNothingLeft)
}

func (w *worker) updateAccount(due oracle.Time) {
	account := quillmart.Account{ID: w.Oracle.Active(w.rng.Float64()).ID, Profile: w.Data.Filler(w.rng.Uint64())}
	err := w.client.UpdateAccount(w.ctx, account)
	w.finish(report.UpdateAccount, due, w.now(), err)
}

// claim lets a write take a new email, sometimes while a sign-up wants the same.
func (w *worker) claim(j job, write func(email string) error) (email string, own, rival oracle.Outcome) {
	email = quillmart.Email(w.Oracle.NewID(w.now()))
	if !j.races {
		err := write(email)
		w.Oracle.CheckClaims(email, err)
		return email, oracle.OutcomeOf(err), oracle.Refused
	}
	raced := make(chan error)
	other := w.drawClient()
	go func() { raced <- w.signUpAs(w.ctx, other, email, j.due) }()
	err := write(email)
	rivalErr := <-raced
	w.Oracle.CheckClaims(email, err, rivalErr)
	return email, oracle.OutcomeOf(err), oracle.OutcomeOf(rivalErr)
}

// finishClaim counts "duplicate" as an answer.
func (d *dispatcher) finishClaim(kind report.Kind, due oracle.Time, err error) {
	if quillmart.Code(err) == api.Error_DUPLICATE {
		err, kind = nil, report.UpdateAccount // Trial: duplicates are timed apart.
	}
	d.finish(kind, due, d.now(), err)
}
