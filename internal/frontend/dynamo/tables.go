package dynamo

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

const maxListedTables = 100

func (c *call) setLabels(t table, set []*api.Label, remove []string) error {
	if set == nil && remove == nil {
		return nil
	}
	return c.alter(&api.AlterRequest{Change: &api.AlterRequest_SetLabels{SetLabels: &api.SetLabels{Table: t.Name, Set: set, Remove: remove}}})
}

func (c *call) answerTable(member, name string) error {
	t, err := c.freshTable(name, true)
	if err != nil {
		return err
	}
	return c.answer(member, c.describe(t))
}

func (c *call) describeTable(r *onTable) error {
	if err := r.checkName(); err != nil {
		return err
	}
	return c.answerTable("Table", r.name())
}

// tableToChange returns a table that is not being dropped.
func (c *call) tableToChange(r onTable, k constraints) (table, error) {
	if err := first(r.checkName(), k.err()); err != nil {
		return table{}, err
	}
	t, err := c.freshTable(r.name(), false)
	switch {
	case err != nil:
		return t, err
	case t.Dropping:
		return t, except("ResourceInUseException", "Attempt to change a resource which is still in use: Table is being deleted: %s", t.Name)
	}
	return t, c.aimAt(t)
}

func (c *call) deleteTable(r *onTable) error {
	if err := r.checkName(); err != nil {
		return err
	}
	t, err := c.freshTable(r.name(), false)
	// Only the catalog knows whether an earlier try has deleted it. If none has, it must note the refusal, for one that is still on its way.
	if err != nil && IsRetry(c.request) && translate(err).name == "ResourceNotFoundException" {
		t, err = table{&api.Table{Name: r.name(), Id: math.MaxUint32}}, nil // No table that is made meanwhile has this id.
	}
	if err == nil {
		err = c.aimAt(t)
	}
	if err != nil {
		return err
	}
	drop := &api.AlterRequest{Change: &api.AlterRequest_DropTable{DropTable: t.Name}}
	if schema.IsProtected(t.Table) {
		return c.forgo(drop, invalid("Resource cannot be deleted as it is currently protected against deletion. Disable deletion protection first."))
	}
	if err := c.alter(drop); err != nil {
		return err
	}
	if t.Key == nil { // Nothing is left to describe.
		return c.answer("TableDescription", struct{ TableName, TableStatus string }{t.Name, "DELETING"})
	}
	shown := c.describe(t)
	shown.TableStatus = "DELETING"
	return c.answer("TableDescription", shown)
}

type listTablesRequest struct {
	ExclusiveStartTableName *string
	Limit                   *int64
}

func (c *call) listTables(r *listTablesRequest) error {
	var k constraints
	k.name(r.ExclusiveStartTableName, "exclusiveStartTableName")
	k.between(r.Limit, "limit", 1, maxListedTables)
	if err := k.err(); err != nil {
		return err
	}
	catalog, err := c.backend.Catalog(c.ctx)
	if err != nil {
		return err
	}
	var names []string
	for _, t := range catalog.Tables {
		if t.Name > text(r.ExclusiveStartTableName) {
			names = append(names, t.Name)
		}
	}
	slices.Sort(names)
	if limit := int(*cmp.Or(r.Limit, new(int64(maxListedTables)))); len(names) > limit {
		names = names[:limit]
		err = c.answer("LastEvaluatedTableName", names[limit-1])
	}
	return first(err, c.answer("TableNames", names))
}

type updateTableRequest struct {
	settings
	GlobalSecondaryIndexUpdates []struct{ Create, Update, Delete *indexSpec }
	ReplicaUpdates              []struct{}
}

// tableUpdate is what an UpdateTable comes to.
type tableUpdate struct {
	set    []*api.Label
	remove []string
	// index makes or drops one, unless it is nil.
	index *api.AlterRequest
}

func (c *call) updateTable(r *updateTableRequest) error {
	var k constraints
	r.constrain(&k)
	for i, u := range r.GlobalSecondaryIndexUpdates {
		path := fmt.Sprintf("globalSecondaryIndexUpdates.%d.member.", i+1)
		if u.Create != nil {
			u.Create.constrain(&k, path+"create", 2*maxIndexKeyAttributes)
		}
		if u.Update != nil {
			k.present(u.Update.IndexName != nil, path+"update.indexName")
			u.Update.ProvisionedThroughput.constrain(&k, path+"update.provisionedThroughput")
		}
		k.present(u.Delete == nil || u.Delete.IndexName != nil, path+"delete.indexName")
	}
	t, err := c.tableToChange(r.onTable, k)
	if err != nil {
		return err
	}
	u, err := r.plan(t, IsRetry(c.request))
	ofStream, streamErr := c.planStream(t, r.StreamSpecification)
	err = first(err, streamErr)
	if create := u.index.GetCreateIndex(); create != nil {
		takeNamesAsPlain(t.Key, create.Definition, c.backend.Format())
	}
	defer c.outlastCaller()()
	// The index goes first, since it is the one that the catalog may refuse.
	if err == nil && u.index != nil {
		err = c.alter(u.index)
	}
	if err == nil {
		err = c.setLabels(t, u.set, u.remove)
	}
	if err == nil { // This is a change of its own, so that the one before has the same id at any data format.
		err = c.labelPlainNames(t, u.index)
	}
	if err == nil {
		err = c.switchStream(t, ofStream)
	}
	if err != nil {
		return err
	}
	return c.answerTable("TableDescription", t.Name)
}

func (c *call) labelPlainNames(t table, change *api.AlterRequest) error {
	if name := schema.PlainNamesLabel + change.GetDropIndex().GetIndex(); labelled(t.Labels).get(name) != "" {
		return c.setLabels(t, nil, []string{name})
	}
	return c.setLabels(t, schema.LabelsOfPlainNames(change.GetCreateIndex()), nil)
}

// plan refuses no retry for what an earlier try may have done. The catalog knows that by the change's id.
func (r *updateTableRequest) plan(t table, retry bool) (u tableUpdate, err error) {
	old := labelled(t.Labels)
	mode := cmp.Or(text(r.BillingMode), old.billingMode())
	switch u.set, err = r.labels(mode); {
	case err != nil:
		return u, err
	case r.ReplicaUpdates != nil:
		return u, invalid("Ledgerline does not support global tables")
	case u.set == nil && len(r.GlobalSecondaryIndexUpdates) == 0 && r.StreamSpecification == nil && r.SSESpecification == nil:
		return u, invalid("At least one of ProvisionedThroughput, BillingMode, UpdateStreamEnabled, GlobalSecondaryIndexUpdates or SSESpecification or ReplicaUpdates is required")
	case mode == provisioned && old.billingMode() != provisioned && r.ProvisionedThroughput == nil:
		return u, invalidValues("ProvisionedThroughput must be specified when BillingMode is PROVISIONED")
	case !retry && r.ProvisionedThroughput != nil && old.billingMode() == provisioned && len(r.GlobalSecondaryIndexUpdates) == 0 &&
		r.ProvisionedThroughput.label("").Value == old.get(throughputLabel):
		return u, invalid("The provisioned throughput for the table will not change. The requested value equals the current value. "+
			"Current ReadCapacityUnits provisioned for the table: %d. Requested ReadCapacityUnits: %[1]d. "+
			"Current WriteCapacityUnits provisioned for the table: %d. Requested WriteCapacityUnits: %[2]d. "+
			"Refer to the Amazon DynamoDB Developer Guide for current limits and how to request higher limits.",
			*r.ProvisionedThroughput.ReadCapacityUnits, *r.ProvisionedThroughput.WriteCapacityUnits)
	}
	var named []string
	for _, change := range r.GlobalSecondaryIndexUpdates {
		spec := cmp.Or(change.Create, change.Update, change.Delete)
		if spec == nil {
			return u, invalidValues("One of GlobalSecondaryIndexUpdate.Update, GlobalSecondaryIndexUpdate.Create, GlobalSecondaryIndexUpdate.Delete must not be null")
		}
		if spec != cmp.Or(change.Delete, change.Update, change.Create) {
			return u, invalidValues("A GlobalSecondaryIndexUpdate may have only one of Create, Update and Delete")
		}
		name := *spec.IndexName
		switch x := t.index(name); {
		case slices.Contains(named, name):
			err = invalidValues("Only one global secondary index update per index is allowed simultaneously. Index: %s", name)
		case spec != change.Update && u.index != nil:
			err = except("LimitExceededException", "Subscriber limit exceeded: Only 1 online index can be created or deleted simultaneously per table")
		case spec == change.Create:
			err = r.planIndex(&u, t, *spec, retry)
		case x == nil && (!retry || spec != change.Delete), x.GetDefinition().GetLocal():
			err = notFound(": Index %s for table %s", name, t.Name)
		case spec == change.Delete:
			u.index = &api.AlterRequest{Change: &api.AlterRequest_DropIndex{DropIndex: &api.IndexName{Table: t.Name, Index: name}}}
			u.remove = append(u.remove, throughputLabel+name)
		case spec.ProvisionedThroughput != nil:
			u.set = append(u.set, spec.ProvisionedThroughput.label(name))
		}
		if named = append(named, name); err != nil {
			return u, err
		}
	}
	return u, nil
}

func (r *updateTableRequest) planIndex(u *tableUpdate, t table, spec indexSpec, retry bool) error {
	create, labels, err := r.indexFrom(spec, false, slices.Concat(u.set, t.Labels))
	switch name, others := *spec.IndexName, t.globalIndexes(); {
	case !retry && t.index(name) != nil && t.index(name).State != api.Index_FAILED:
		return invalidValues("Attempting to create an index which already exists: %s", name)
	case err != nil:
		return err
	case len(others) >= maxGlobalIndexes && t.index(name) == nil:
		return except("LimitExceededException", "Subscriber limit exceeded: Number of global secondary indexes exceeds per-table limit of %d", maxGlobalIndexes)
	}
	for _, defined := range t.definitions() {
		if given := keySchemaOf(&api.Index{Definition: create.Definition}).typeOf(defined.name); given != "" && defined.fixed && given != defined.typeName {
			return invalidValues("Cannot change the type of the attribute %s, which is %s", defined.name, defined.typeName)
		}
	}
	// DynamoDB makes an index whatever the items hold, and leaves out those that do not fit.
	u.index, u.set = &api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: create}, SkipSample: true}, append(u.set, labels...)
	return nil
}

// globalIndexes has those that are being dropped too, but not the builds that have been replaced.
func (t table) globalIndexes() []*api.Index {
	return slices.DeleteFunc(slices.Clone(t.Indexes), func(x *api.Index) bool {
		return topology.IndexNamed(t.Table, x.Name) != x || x.Definition.GetEach() != ""
	})
}

// describeContinuousBackups is there for tools that always ask.
func (c *call) describeContinuousBackups(r *onTable) error {
	if err := r.checkName(); err != nil {
		return err
	}
	if _, err := c.freshTable(r.name(), true); err != nil {
		return err
	}
	c.member("ContinuousBackupsDescription")
	c.reply = append(c.reply, `{"ContinuousBackupsStatus":"DISABLED","PointInTimeRecoveryDescription":{"PointInTimeRecoveryStatus":"DISABLED"}}`...)
	return nil
}
