package dynamo

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/sigv4"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// A table's tags are its labels. Its settings are labels too, under a prefix that no tag may have.
const (
	settingPrefix   = "aws:"
	createdLabel    = schema.CreatedLabel
	billingLabel    = settingPrefix + "billing_mode"
	onDemandLabel   = settingPrefix + "on_demand"
	classLabel      = settingPrefix + "class"
	protectionLabel = schema.ProtectionLabel
	// throughputLabel is followed by the name of an index, or by nothing for the table.
	throughputLabel = settingPrefix + "throughput:"

	provisioned, payPerRequest = "PROVISIONED", "PAY_PER_REQUEST"
)

type labelled []*api.Label

// get returns the first value of a name, or "".
func (labels labelled) get(name string) string {
	if at := slices.IndexFunc(labels, func(l *api.Label) bool { return l.Name == name }); at >= 0 {
		return labels[at].Value
	}
	return ""
}

func (labels labelled) billingMode() string { return cmp.Or(labels.get(billingLabel), payPerRequest) }

type description struct {
	TableName, TableStatus, TableArn string
	TableID                          string `json:"TableId"`
	CreationDateTime                 float64
	AttributeDefinitions             []attributeDefinition
	KeySchema                        []keyElement
	ProvisionedThroughput            *throughputDescription
	ItemCount, TableSizeBytes        *uint64 `json:",omitzero"`
	DeletionProtectionEnabled        bool
	BillingModeSummary               *struct{ BillingMode string } `json:",omitzero"`
	TableClassSummary                *struct{ TableClass string }  `json:",omitzero"`
	OnDemandThroughput               *onDemandThroughput           `json:",omitzero"`
	StreamSpecification              *streamSpec                   `json:",omitzero"`
	LatestStreamArn                  string                        `json:",omitzero"`
	LatestStreamLabel                string                        `json:",omitzero"`
	LocalSecondaryIndexes            []indexDescription            `json:",omitempty"`
	GlobalSecondaryIndexes           []indexDescription            `json:",omitempty"`
}

type throughputDescription struct{ ReadCapacityUnits, WriteCapacityUnits, NumberOfDecreasesToday int64 }

type indexDescription struct {
	IndexName, IndexArn       string
	KeySchema                 []keyElement
	Projection                projectionSpec
	ItemCount, IndexSizeBytes *uint64                `json:",omitzero"`
	IndexStatus               string                 `json:",omitzero"`
	Backfilling               bool                   `json:",omitzero"`
	ProvisionedThroughput     *throughputDescription `json:",omitzero"`
}

func (c *call) describe(t table) *description {
	labels := labelled(t.Labels)
	createdMs, _ := strconv.ParseInt(labels.get(createdLabel), 10, 64)
	shown := &description{
		TableName: t.Name, TableStatus: t.status(), TableArn: c.arn(t.Name), CreationDateTime: float64(createdMs) / 1000,
		TableID:   uuid.NewSHA1(uuid.Nil, fmt.Append(nil, c.backend.Cluster(), t.Id)).String(),
		KeySchema: t.keySchema().elements(), ProvisionedThroughput: labels.throughput(""), DeletionProtectionEnabled: schema.IsProtected(t.Table),
	}
	if s := t.stream(); s != nil {
		shown.StreamSpecification = &streamSpec{new(true), &s.view}
		shown.LatestStreamArn, shown.LatestStreamLabel = c.summarize(t, s).StreamArn, s.name()
	}
	for _, d := range t.definitions() {
		shown.AttributeDefinitions = append(shown.AttributeDefinitions, attributeDefinition{&d.name, &d.typeName})
	}
	if labels.billingMode() == payPerRequest {
		shown.BillingModeSummary = &struct{ BillingMode string }{payPerRequest}
	}
	if class := labels.get(classLabel); class != "" {
		shown.TableClassSummary = &struct{ TableClass string }{class}
	}
	var limits onDemandThroughput
	if _, err := fmt.Sscan(labels.get(onDemandLabel), &limits.MaxReadRequestUnits, &limits.MaxWriteRequestUnits); err == nil {
		shown.OnDemandThroughput = &limits
	}
	for _, x := range t.LocalIndexes {
		shown.LocalSecondaryIndexes = append(shown.LocalSecondaryIndexes, t.describeIndex(x, shown.TableArn))
	}
	for _, x := range t.globalIndexes() {
		index := t.describeIndex(x, shown.TableArn)
		index.IndexStatus, index.ProvisionedThroughput = indexStatus(x), labels.throughput(x.Name)
		index.Backfilling = index.IndexStatus == "CREATING"
		shown.GlobalSecondaryIndexes = append(shown.GlobalSecondaryIndexes, index)
	}
	c.addCounts(shown, t, time.UnixMilli(createdMs))
	return shown
}

// status is ACTIVE only once the indexes that came with the table answer, since SDKs' waiters look at nothing else.
func (t table) status() string {
	unfinished := func(x *api.Index) bool { return x.WithTable && indexStatus(x) == "CREATING" }
	switch {
	case t.Dropping:
		return "DELETING"
	case t.Restoring, slices.ContainsFunc(t.globalIndexes(), unfinished):
		return "CREATING"
	}
	return "ACTIVE"
}

func (t table) describeIndex(x *api.Index, tableARN string) indexDescription {
	projection := projectionSpec{new("KEYS_ONLY"), nil}
	if t.projected(x) == nil {
		projection.ProjectionType = new("ALL")
	} else if len(x.Definition.Include) > 0 {
		projection = projectionSpec{new("INCLUDE"), x.Definition.Include}
	}
	return indexDescription{IndexName: x.Name, IndexArn: tableARN + "/index/" + x.Name, KeySchema: keySchemaOf(x).elements(), Projection: projection}
}

// indexStatus has one status that DynamoDB lacks, since a build never fails there.
func indexStatus(x *api.Index) string {
	switch {
	case topology.Dropping(x):
		return "DELETING"
	case x.State == api.Index_FAILED:
		return "FAILED"
	case x.State == api.Index_READY:
		return "ACTIVE"
	case x.Rebuild:
		return "UPDATING"
	}
	return "CREATING"
}

func (labels labelled) throughput(index string) *throughputDescription {
	shown := &throughputDescription{}
	if labels.billingMode() == provisioned {
		_, _ = fmt.Sscan(labels.get(throughputLabel+index), &shown.ReadCapacityUnits, &shown.WriteCapacityUnits) // Without a label it is 0.
	}
	return shown
}

func (k keySchema) elements() (elements []keyElement) {
	for i, name := range k.names() {
		elements = append(elements, keyElement{&name, new(map[bool]string{true: "HASH", false: "RANGE"}[i < len(k.hash)])})
	}
	return elements
}

// definition is the type of a key attribute. One that is not fixed is shown as a string.
type definition struct {
	name, typeName string
	fixed          bool
}

// definitions returns those of all the keys, in order of name.
func (t table) definitions() (all []definition) {
	schemas := []keySchema{t.keySchema()}
	for _, x := range slices.Concat(t.LocalIndexes, t.globalIndexes()) {
		schemas = append(schemas, keySchemaOf(x))
	}
	for _, k := range schemas {
		for _, name := range k.names() {
			all = append(all, definition{name, cmp.Or(k.typeOf(name), "S"), k.typeOf(name) != ""})
		}
	}
	slices.SortStableFunc(all, func(a, b definition) int { return cmp.Compare(a.name, b.name) })
	return slices.CompactFunc(all, func(a, b definition) bool { return a.name == b.name })
}

// account is a number that stands for the cluster.
func (c *call) account() string { return fmt.Sprintf("%012d", c.backend.Cluster()%1e12) }

// arn has whatever region the caller signs for.
func (c *call) arn(table string) string {
	signature, _ := sigv4.Parse(c.request.Header.Get("Authorization"))
	return fmt.Sprintf("arn:aws:dynamodb:%s:%s:table/%s", strings.ToValidUTF8(cmp.Or(signature.Region, "us-east-1"), ""), c.account(), table)
}

func parseARN(arn string) (account, table string, ok bool) {
	if !strings.HasPrefix(arn, "arn:") {
		return "", "", false
	}
	parts := strings.SplitN(arn, ":", 6)
	if len(parts) < 6 || parts[2] != Service {
		return "", "", false
	}
	table, ok = strings.CutPrefix(parts[5], "table/")
	return parts[4], table, ok
}
