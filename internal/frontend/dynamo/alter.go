package dynamo

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/google/uuid"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/sigv4"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// A call that changes a table reads it, checks it, and then asks the catalog for one or more changes. The node may stand
// still in between. So every change names the table that was read, and the first also names its version.

// changing makes an operation that begins again if its table has changed since it was checked.
func changing[Request any](serve func(*call, *Request) error) func(*call) error {
	return func(c *call) error {
		for c.ctx.Err() == nil {
			if err := decoded(serve)(c); asError(err).GetReason() != api.Error_TABLE_CHANGED {
				return err
			}
		}
		return api.Errorf(api.Error_UNAVAILABLE, "the table keeps being changed by others; try again")
	}
}

// aimAt notes the table that the call has read. If it reads that again, the name must not have passed to another.
func (c *call) aimAt(t table) error {
	if c.subject != nil && c.subject.Id != t.Id {
		return notFound(": Table: %s not found", t.Name)
	}
	c.subject, c.changed = t.Table, false
	return nil
}

// outlastCaller has a call go on until its own time is up, even if its caller hangs up. Otherwise a call of several changes
// would be left half made, and a repetition of it would be refused for the half that exists. The result undoes this.
func (c *call) outlastCaller() (restore func()) {
	caller := c.ctx
	end, _ := caller.Deadline()
	ctx, cancel := context.WithDeadline(context.WithoutCancel(caller), end)
	c.ctx = ctx
	return func() {
		cancel()
		c.ctx = caller
	}
}

// alter makes one of a call's changes.
func (c *call) alter(req *api.AlterRequest) error {
	// Every change but a creation follows a fresh reading of its table. Creations must not share
	// an outcome, since of two callers who create one table, one is to hear that it exists.
	if req.GetCreateTable() == nil {
		req.SeenVersion = c.backend.CatalogVersion()
	}
	if version.Has(c.backend.Format(), version.ConditionalAlters) {
		if req.IfTable = c.subject.GetId(); !c.changed {
			req.IfTableVersion = c.subject.GetVersion()
		}
	}
	if !req.Stamped {
		c.identifyChange(req)
	}
	err := c.sendChange(req)
	c.changed = c.changed || err == nil
	return err
}

// switchStream makes the changes that planStream has worked out from a table. A stream is a label and a feed, which are
// set one after the other. So each change is made only while those two are as this call has left them.
func (c *call) switchStream(t table, changes []*api.AlterRequest) error {
	label, hasFeed := labelled(t.Labels).get(streamLabel), t.Changes != nil
	for len(changes) > 0 {
		now, err := c.tableToChange(onTable{&t.Name}, nil)
		if err != nil {
			return err
		}
		if labelled(now.Labels).get(streamLabel) != label || (now.Changes != nil) != hasFeed {
			return except("ResourceInUseException", "Attempt to change a resource which is still in use: The stream of table %s is being changed", t.Name)
		}
		change := changes[0].CloneVT()
		names := len(change.GetSetLabels().GetSet()) > 0
		if names && version.Has(c.backend.Format(), version.ConditionalAlters) {
			c.identifyAs(change, namingOfStream)
		}
		switch err := c.alter(change); {
		case names && asError(err).GetReason() == api.Error_ID_REUSED:
			// Another try has named the stream. Unless that name has gone since, this one may still give it its feed.
			if now, err = c.freshTable(t.Name, false); err != nil {
				return err
			}
			if label = labelled(now.Labels).get(streamLabel); label == "" {
				return nil
			}
		case asError(err).GetReason() == api.Error_TABLE_CHANGED:
			continue
		case err != nil:
			return err
		case changes[0].GetSetLabels() != nil:
			label = labelled(changes[0].GetSetLabels().Set).get(streamLabel)
		default:
			hasFeed = changes[0].GetSetChanges().Retention != nil
		}
		changes = changes[1:]
	}
	return nil
}

// forgo returns the refusal of a change that this node will not ask for. An earlier try may yet ask for it, when
// the reason has gone. So a retry first uses up the change's id, on one that does nothing.
func (c *call) forgo(req *api.AlterRequest, refusal error) error {
	if c.identifyChange(req); !req.Stamped || !IsRetry(c.request) {
		return refusal
	}
	nothing := &api.AlterRequest_SetLabels{SetLabels: &api.SetLabels{Table: c.subject.Name}}
	err := c.sendChange(&api.AlterRequest{Change: nothing, RequestId: req.RequestId, Stamped: true})
	if cause := asError(err); err != nil && (!cause.Final() || untimely(cause)) {
		return err
	}
	return refusal
}

// identifyChange gives a change an id that it has in every try of its call, if the caller has anything by which to tell those.
func (c *call) identifyChange(req *api.AlterRequest) {
	_, err := uuid.Parse(c.request.Header.Get(invocationHeader))
	req.Stamped = err == nil // The fingerprint covers this.
	c.identifyAs(req, schema.AlterFingerprint(req))
}

// namingOfStream stands for the change that names a new stream. Each try draws another name, and only one may count.
const namingOfStream = 1

func (c *call) identifyAs(req *api.AlterRequest, change uint64) {
	if invocation, err := uuid.Parse(c.request.Header.Get(invocationHeader)); err == nil {
		req.Stamped = true
		// A call may make several changes, so the id also says which this is.
		req.RequestId = schema.Hash(binary.BigEndian.AppendUint64(invocation[:], change))
	}
}

// sendChange adds the time of the signing to a stamped change. By that, the catalog refuses a try that is
// older than all that it remembers, or than its table.
func (c *call) sendChange(req *api.AlterRequest) error {
	if !req.Stamped {
		_, err := c.backend.Alter(c.ctx, req)
		return err
	}
	now := c.backend.ClusterTime()
	signed, err := sigv4.SignedAt(c.request)
	if err != nil || signed.After(now) {
		signed = now
	}
	req.RequestMs = signed.UnixMilli()
	_, err = c.backend.Alter(c.ctx, req)
	// If clocks were once ahead, the catalog has forgotten ids of the present itself. A try that is not late may then
	// take the time which the catalog names. It keeps its id, by which the catalog finds any recent try's outcome.
	usable, refused := idtime.Refused(err)
	if refused && usable.After(c.backend.ClusterTime().Add(time.Second)) && now.Sub(signed) <= schema.MaxClockLead {
		req = req.CloneVT()
		req.RequestMs = usable.UnixMilli()
		_, err = c.backend.Alter(c.ctx, req)
	}
	return err
}
