package dynamo

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

const (
	maxGlobalIndexes, maxLocalIndexes = 20, 5
	// A global index may have so many hash attributes, and as many range attributes.
	maxIndexKeyAttributes = 4
	maxNonKeyAttributes   = 20
	maxProjectedInAll     = 100
)

type attributeDefinition struct{ AttributeName, AttributeType *string }

type keyElement struct{ AttributeName, KeyType *string }

func (e keyElement) String() string {
	return fmt.Sprintf("KeySchemaElement(attributeName=%s, keyType=%s)", text(e.AttributeName), text(e.KeyType))
}

type throughput struct{ ReadCapacityUnits, WriteCapacityUnits *int64 }

type projectionSpec struct {
	ProjectionType   *string
	NonKeyAttributes []string `json:",omitempty"`
}

type indexSpec struct {
	IndexName             *string
	KeySchema             []keyElement
	Projection            *projectionSpec
	ProvisionedThroughput *throughput
}

// settings is what CreateTable and UpdateTable share. Those that only DynamoDB's billing minds are kept as labels, and shown again.
type settings struct {
	onTable
	AttributeDefinitions      []attributeDefinition
	BillingMode               *string
	ProvisionedThroughput     *throughput
	OnDemandThroughput        *onDemandThroughput
	TableClass                *string
	DeletionProtectionEnabled *bool
	StreamSpecification       *streamSpec
	SSESpecification          *struct{ Enabled bool }
}

type onDemandThroughput struct{ MaxReadRequestUnits, MaxWriteRequestUnits int64 }

type createTableRequest struct {
	settings
	KeySchema              []keyElement
	LocalSecondaryIndexes  []indexSpec
	GlobalSecondaryIndexes []indexSpec
	Tags                   []tag
}

func (t *throughput) constrain(k *constraints, path string) {
	if t == nil {
		return
	}
	k.present(t.WriteCapacityUnits != nil, path+".writeCapacityUnits")
	k.between(t.WriteCapacityUnits, path+".writeCapacityUnits", 1, math.MaxInt64)
	k.present(t.ReadCapacityUnits != nil, path+".readCapacityUnits")
	k.between(t.ReadCapacityUnits, path+".readCapacityUnits", 1, math.MaxInt64)
}

func (k *constraints) attributeName(name *string, path string) {
	if k.present(name != nil, path) {
		k.length(*name, len(*name), path, 1, maxNameBytes)
	}
}

func (k *constraints) keySchema(elements []keyElement, path string, most int) {
	if !k.present(elements != nil, path) {
		return
	}
	var shown []string
	for i, e := range elements {
		member := fmt.Sprintf("%s.%d.member.", path, i+1)
		k.attributeName(e.AttributeName, member+"attributeName")
		k.present(e.KeyType != nil, member+"keyType")
		k.oneOf(e.KeyType, member+"keyType", "HASH", "RANGE")
		shown = append(shown, e.String())
	}
	k.length("["+strings.Join(shown, ", ")+"]", len(elements), path, 1, most)
}

func (x *indexSpec) constrain(k *constraints, path string, keyAttributes int) {
	k.present(x.IndexName != nil, path+".indexName")
	k.name(x.IndexName, path+".indexName")
	k.keySchema(x.KeySchema, path+".keySchema", keyAttributes)
	x.ProvisionedThroughput.constrain(k, path+".provisionedThroughput")
	if !k.present(x.Projection != nil, path+".projection") {
		return
	}
	k.oneOf(x.Projection.ProjectionType, path+".projection.projectionType", "ALL", "INCLUDE", "KEYS_ONLY")
	if names := x.Projection.NonKeyAttributes; names != nil {
		k.length(names, len(names), path+".projection.nonKeyAttributes", 1, maxNonKeyAttributes)
	}
}

func (r *settings) constrain(k *constraints) {
	for i, d := range r.AttributeDefinitions {
		member := fmt.Sprintf("attributeDefinitions.%d.member.", i+1)
		k.attributeName(d.AttributeName, member+"attributeName")
		k.present(d.AttributeType != nil, member+"attributeType")
		k.oneOf(d.AttributeType, member+"attributeType", "B", "N", "S")
	}
	k.oneOf(r.BillingMode, "billingMode", provisioned, payPerRequest)
	k.oneOf(r.TableClass, "tableClass", "STANDARD", "STANDARD_INFREQUENT_ACCESS")
	r.ProvisionedThroughput.constrain(k, "provisionedThroughput")
	r.StreamSpecification.constrain(k)
}

// labels returns the settings that were given, for a table that is to have a billing mode.
func (r *settings) labels(mode string) (labels []*api.Label, _ error) {
	switch {
	case r.SSESpecification != nil && r.SSESpecification.Enabled:
		return nil, invalid("Ledgerline does not support encryption with KMS keys: encrypt the nodes' disks")
	case mode == payPerRequest && r.ProvisionedThroughput != nil:
		return nil, invalidValues("Neither ReadCapacityUnits nor WriteCapacityUnits can be specified when BillingMode is PAY_PER_REQUEST")
	}
	add := func(name, value string) { labels = append(labels, &api.Label{Name: name, Value: value}) }
	if r.BillingMode != nil {
		add(billingLabel, mode)
	}
	if r.ProvisionedThroughput != nil {
		labels = append(labels, r.ProvisionedThroughput.label(""))
	}
	if limits := r.OnDemandThroughput; limits != nil {
		add(onDemandLabel, fmt.Sprint(limits.MaxReadRequestUnits, limits.MaxWriteRequestUnits))
	}
	if r.TableClass != nil {
		add(classLabel, *r.TableClass)
	}
	if r.DeletionProtectionEnabled != nil {
		add(protectionLabel, strconv.FormatBool(*r.DeletionProtectionEnabled))
	}
	return labels, nil
}

// label takes the name of an index, or none for the table.
func (t *throughput) label(index string) *api.Label {
	return &api.Label{Name: throughputLabel + index, Value: fmt.Sprint(*t.ReadCapacityUnits, *t.WriteCapacityUnits)}
}

var kindsByType = map[string]api.FieldType_Kind{"S": api.FieldType_TEXT, "N": api.FieldType_NUMBER, "B": api.FieldType_BYTES}

// keySchemaFrom checks the key of a table or an index, which may have so many attributes of each of its two kinds.
func (r *settings) keySchemaFrom(elements []keyElement, most int) (k keySchema, _ error) {
	var undefined, defined []string
	for _, d := range r.AttributeDefinitions {
		defined = append(defined, *d.AttributeName)
	}
	if err := checkDistinct(defined); err != nil {
		return k, err
	}
	for i, e := range elements {
		name, hash := *e.AttributeName, *e.KeyType == "HASH"
		switch {
		case i == 0 && !hash:
			return k, invalid("Invalid KeySchema: The first KeySchemaElement is not a HASH key type")
		case hash && i == 1 && most == 1:
			return k, invalid("Invalid KeySchema: The second KeySchemaElement is not a RANGE key type")
		case hash && (len(k.hash) == most || k.sort != nil), len(k.sort) == most:
			return k, invalid("Invalid KeySchema: Up to %d HASH attributes must precede up to %[1]d RANGE attributes", most)
		case k.has(name):
			return k, invalid("Both the Hash Key and the Range Key element in the KeySchema have the same name")
		}
		typed := &api.FieldType{Field: name}
		if hash {
			k.hash, typed.MaxBytes = append(k.hash, name), maxHashKeyBytes
		} else {
			k.sort, typed.MaxBytes = append(k.sort, name), maxRangeKeyBytes
		}
		if at := slices.Index(defined, name); at >= 0 {
			typed.Kind = kindsByType[*r.AttributeDefinitions[at].AttributeType]
		} else {
			undefined = append(undefined, name)
		}
		k.types = append(k.types, typed)
	}
	if undefined != nil {
		return k, invalidValues("Some index key attributes are not defined in AttributeDefinitions. Keys: [%s], AttributeDefinitions: [%.2000s]",
			strings.Join(k.names(), ", "), strings.Join(defined, ", "))
	}
	return k, nil
}

// indexFrom checks an index of a table that has some labels, and returns it with the labels that it adds.
func (r *settings) indexFrom(x indexSpec, local bool, labels labelled) (*api.CreateIndex, []*api.Label, error) {
	k, err := r.keySchemaFrom(x.KeySchema, maxIndexKeyAttributes)
	name, projection, include := *x.IndexName, text(x.Projection.ProjectionType), x.Projection.NonKeyAttributes
	unique := slices.Contains(strings.Fields(labels.get(uniqueTag)), name)
	switch onDemand, err := labels.billingMode() == payPerRequest, first(err, checkDistinct(include)); {
	case err != nil:
		return nil, nil, err
	case projection == "":
		return nil, nil, invalidValues("Unknown ProjectionType: null")
	case projection != "INCLUDE" && include != nil:
		return nil, nil, invalidValues("ProjectionType is %s, but NonKeyAttributes is specified", projection)
	case projection == "INCLUDE" && include == nil:
		return nil, nil, invalidValues("ProjectionType is INCLUDE, but NonKeyAttributes is not specified")
	case unique && (local || k.sort != nil):
		return nil, nil, invalidValues("The tag %s names the index %s, which must then be global and have no RANGE key", uniqueTag, name)
	case local:
	case onDemand && x.ProvisionedThroughput != nil:
		return nil, nil, invalidValues("ProvisionedThroughput should not be specified for index: %s when BillingMode is PAY_PER_REQUEST", name)
	case !onDemand && x.ProvisionedThroughput == nil:
		return nil, nil, invalidValues("ProvisionedThroughput must be specified for index: %s", name)
	}
	create := &api.CreateIndex{Name: &api.IndexName{Table: r.name(), Index: name}, Definition: &api.IndexDefinition{
		Partition: k.hash, Sort: k.sort, Types: k.types, Include: include, IncludeAll: projection == "ALL", Local: local, Unique: unique,
	}}
	if local || x.ProvisionedThroughput == nil {
		return create, nil, nil
	}
	return create, []*api.Label{x.ProvisionedThroughput.label(name)}, nil
}

func (r *createTableRequest) check() error {
	if r.TableName == nil {
		return invalid("The parameter 'TableName' is required but was not present in the request")
	}
	var k constraints
	k.present(r.AttributeDefinitions != nil, "attributeDefinitions")
	r.constrain(&k)
	k.keySchema(r.KeySchema, "keySchema", 2)
	for i, x := range r.LocalSecondaryIndexes {
		x.constrain(&k, fmt.Sprintf("localSecondaryIndexes.%d.member", i+1), 2)
	}
	for i, x := range r.GlobalSecondaryIndexes {
		x.constrain(&k, fmt.Sprintf("globalSecondaryIndexes.%d.member", i+1), 2*maxIndexKeyAttributes)
	}
	constrainTags(&k, r.Tags)
	switch err := first(r.checkName(), k.err()); {
	case err != nil:
		return err
	case text(r.BillingMode) != payPerRequest && r.ProvisionedThroughput == nil:
		return invalidValues("ReadCapacityUnits and WriteCapacityUnits must both be specified when BillingMode is PROVISIONED")
	case len(r.KeySchema) > len(r.AttributeDefinitions):
		return invalid("Invalid KeySchema: Some index key attribute have no definition")
	case r.LocalSecondaryIndexes != nil && len(r.LocalSecondaryIndexes) == 0:
		return invalidValues("List of LocalSecondaryIndexes is empty")
	case r.GlobalSecondaryIndexes != nil && len(r.GlobalSecondaryIndexes) == 0:
		return invalidValues("List of GlobalSecondaryIndexes is empty")
	case len(r.LocalSecondaryIndexes) > maxLocalIndexes:
		return invalidValues("Number of LocalSecondaryIndexes exceeds per-table limit of %d", maxLocalIndexes)
	case len(r.GlobalSecondaryIndexes) > maxGlobalIndexes:
		return invalidValues("GlobalSecondaryIndex count exceeds the per-table limit of %d", maxGlobalIndexes)
	case r.LocalSecondaryIndexes != nil && len(r.KeySchema) < 2:
		return invalidValues("Table KeySchema does not have a range key, which is required when specifying a LocalSecondaryIndex")
	}
	return nil
}

// table checks a request, and returns what it asks for.
func (r *createTableRequest) table(createdMs int64, format uint32) (*api.CreateTable, error) {
	if err := r.check(); err != nil {
		return nil, err
	}
	mode := cmp.Or(text(r.BillingMode), provisioned)
	r.BillingMode = &mode
	k, keyErr := r.keySchemaFrom(r.KeySchema, 1)
	labels, labelErr := r.labels(mode)
	tags, tagErr := tagLabels(nil, r.Tags)
	if err := first(keyErr, labelErr, tagErr); err != nil {
		return nil, err
	}
	t := &api.CreateTable{
		Name: r.name(), Key: k.names(), PartitionFields: uint32(len(k.sort)), Types: k.types, NarrowNumbers: true, IfAbsent: true,
		Labels: slices.Concat(labels, tags, []*api.Label{{Name: createdLabel, Value: strconv.FormatInt(createdMs, 10)}}),
	}
	if given := labelled(tags).get(shardsTag); given != "" {
		shards, err := strconv.ParseUint(given, 10, 32)
		if t.Shards = uint32(shards); err != nil {
			return nil, invalidValues("The tag %s must be a whole number", shardsTag)
		}
	}
	if r.StreamSpecification.enabled() {
		t.Labels = append(t.Labels, r.StreamSpecification.label(tags, 0, true, format))
		t.Changes = &api.ChangeRetention{KeepS: streamKeepS}
	}
	err := r.addIndexes(t, k)
	for _, x := range t.Indexes {
		takeNamesAsPlain(t.Key, x.Definition, format)
		t.Labels = append(t.Labels, schema.LabelsOfPlainNames(x)...)
	}
	return t, err
}

// takeNamesAsPlain keeps a new index from reading a name with a dot or a bracket as a path, once every node can honour that.
func takeNamesAsPlain(key []string, def *api.IndexDefinition, format uint32) {
	def.PlainNames = (schema.HasDots(key, def) || schema.CheckNewIndex(def) != nil) && version.Has(format, version.PlainNames)
}

func (r *createTableRequest) addIndexes(t *api.CreateTable, k keySchema) error {
	used, projected := k.names(), 0
	for i, spec := range slices.Concat(r.LocalSecondaryIndexes, r.GlobalSecondaryIndexes) {
		local := i < len(r.LocalSecondaryIndexes)
		x, labels, err := r.indexFrom(spec, local, t.Labels)
		switch name := *spec.IndexName; {
		case err != nil:
			return err
		case local && x.Definition.Sort == nil:
			return invalidValues("Index KeySchema does not have a range key for index: %s", name)
		case local && !slices.Equal(x.Definition.Partition, k.hash):
			return invalidValues("Index KeySchema does not have the same leading hash key as table KeySchema for index: %s. index hash key: %s, table hash key: %s",
				name, x.Definition.Partition[0], k.hash[0])
		case slices.ContainsFunc(t.Indexes, func(other *api.CreateIndex) bool { return other.Name.Index == name }):
			return invalidValues("Duplicate index name: %s", name)
		}
		t.Indexes, t.Labels = append(t.Indexes, x), append(t.Labels, labels...)
		used, projected = slices.Concat(used, x.Definition.Partition, x.Definition.Sort), projected+len(x.Definition.Include)
	}
	slices.Sort(used)
	switch used = slices.Compact(used); {
	case projected > maxProjectedInAll:
		return invalidValues("Number of projected attributes in all indexes exceeds limit of %d, number of projected attributes: %d", maxProjectedInAll, projected)
	case len(used) != len(r.AttributeDefinitions):
		return invalidValues("Number of attributes in KeySchema does not exactly match number of attributes defined in AttributeDefinitions")
	}
	// A misspelled name would leave an index open to duplicates, and nobody the wiser.
	for name := range strings.FieldsSeq(labelled(t.Labels).get(uniqueTag)) {
		if !slices.ContainsFunc(t.Indexes, func(x *api.CreateIndex) bool { return x.Name.Index == name }) {
			return invalidValues("The tag %s names the index %s, which the table does not have", uniqueTag, name)
		}
	}
	return nil
}

// createTable answers once the table and its indexes serve, since some SDKs' waiters look only every twenty seconds.
func (c *call) createTable(r *createTableRequest) error {
	create, err := r.table(c.backend.ClusterTime().UnixMilli(), c.backend.Format())
	if err != nil {
		return err
	}
	err = c.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}})
	if asError(err).GetCode() == api.Error_CONDITION_FAILED {
		return except("ResourceInUseException", "Table already exists: %s", create.Name)
	}
	if err != nil {
		return err
	}
	made, err := c.freshTable(create.Name, true)
	if err != nil { // Somebody has deleted it already, or the catalog has gone away. It was made all the same.
		made = table{&api.Table{Name: create.Name, Key: create.Key, PartitionFields: create.PartitionFields, Types: create.Types, Labels: create.Labels}}
	}
	return c.answer("TableDescription", c.describe(made))
}
