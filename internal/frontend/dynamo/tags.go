package dynamo

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/ledgerline/ledgerline/api"
)

const (
	// uniqueTag names, with spaces between them, the global indexes that are unique. It is read when an index is made.
	uniqueTag = "ledgerline:unique"
	// shardsTag is read when the table is made.
	shardsTag = "ledgerline:shards"

	maxTags, maxTagKeyLength, maxTagValueLength = 50, 128, 256
	tagSigns                                    = "+-=._:/@"
)

type tag struct{ Key, Value *string }

func constrainTags(k *constraints, tags []tag) {
	for i, t := range tags {
		member := fmt.Sprintf("tags.%d.member.", i+1)
		if k.present(t.Key != nil, member+"key") {
			k.length(*t.Key, utf8.RuneCountInString(*t.Key), member+"key", 1, maxTagKeyLength)
		}
		if k.present(t.Value != nil, member+"value") {
			k.length(*t.Value, utf8.RuneCountInString(*t.Value), member+"value", 0, maxTagValueLength)
		}
	}
}

func allowedInTags(c rune) bool {
	return unicode.In(c, unicode.L, unicode.N, unicode.Z) || strings.ContainsRune(tagSigns, c)
}

func isSetting(name string) bool { return strings.HasPrefix(name, settingPrefix) }

// tagLabels checks the tags that are added to a table with some labels.
func tagLabels(old labelled, tags []tag) (labels []*api.Label, _ error) {
	all := map[string]bool{}
	for _, t := range tags {
		if isSetting(*t.Key) {
			return nil, invalidValues("Tag Key cannot be prefixed with %s, Key: %s", settingPrefix, *t.Key)
		}
		if strings.TrimFunc(*t.Key+*t.Value, allowedInTags) != "" {
			return nil, invalidValues("A tag may have only letters, numbers, spaces and %s. Key: %s", tagSigns, *t.Key)
		}
		if all[*t.Key] {
			return nil, invalid("Duplicate Tag Keys provided as input: Duplicate Tag Key found %s", *t.Key)
		}
		all[*t.Key], labels = true, append(labels, &api.Label{Name: *t.Key, Value: *t.Value})
	}
	for _, l := range old {
		if !isSetting(l.Name) {
			all[l.Name] = true
		}
	}
	if len(all) > maxTags {
		return nil, invalidValues("Number of Tags exceed the current limit for the provided ResourceArn")
	}
	return labels, nil
}

// checkUniqueTag refuses a value of the tag that would say anything untrue of an index that exists.
func (t table) checkUniqueTag(value string) error {
	was := strings.Fields(labelled(t.Labels).get(uniqueTag))
	for x := range t.indexes {
		if is := slices.Contains(strings.Fields(value), x.Name); is != x.Definition.Unique && is != slices.Contains(was, x.Name) {
			return invalidValues("The tag %s cannot change for the index %s, which exists. Delete the index, change the tag, and create the index again", uniqueTag, x.Name)
		}
	}
	return nil
}

type onResource struct{ ResourceArn *string }

func (c *call) resource(r onResource, k constraints) (table, error) {
	k.present(r.ResourceArn != nil, "resourceArn")
	account, name, ok := parseARN(text(r.ResourceArn))
	if err := k.err(); err != nil {
		return table{}, err
	}
	if !ok || (onTable{&name}).checkName() != nil {
		return table{}, invalid("Invalid TableArn: Invalid ResourceArn provided as input %.1300s", *r.ResourceArn)
	}
	// Any account will do for a table that exists, since programs put ARNs together from their own settings.
	t, err := c.backend.Table(c.ctx, name, true)
	switch {
	case err != nil:
		return table{}, err
	case t != nil:
		return table{t}, c.aimAt(table{t})
	case account != c.account():
		return table{}, except("AccessDeniedException", "Access is denied: this cluster is account %s, and has no table %s", c.account(), name)
	}
	return table{}, notFound(": ResourceArn: %s not found", *r.ResourceArn)
}

type tagRequest struct {
	onResource
	Tags []tag
}

func (c *call) tagResource(r *tagRequest) error {
	var k constraints
	k.present(r.Tags != nil, "tags")
	constrainTags(&k, r.Tags)
	t, err := c.resource(r.onResource, k)
	if err != nil {
		return err
	}
	labels, err := tagLabels(t.Labels, r.Tags)
	if err := first(err, t.checkUniqueTag(labelled(slices.Concat(labels, t.Labels)).get(uniqueTag))); err != nil {
		return err
	}
	return c.setLabels(t, labels, nil)
}

type untagRequest struct {
	onResource
	TagKeys []string
}

func (c *call) untagResource(r *untagRequest) error {
	var k constraints
	k.present(r.TagKeys != nil, "tagKeys")
	t, err := c.resource(r.onResource, k)
	if err == nil && slices.Contains(r.TagKeys, uniqueTag) {
		err = t.checkUniqueTag("")
	}
	if err != nil {
		return err
	}
	return c.setLabels(t, nil, slices.DeleteFunc(r.TagKeys, isSetting))
}

func (c *call) listTags(r *onResource) error {
	t, err := c.resource(*r, nil)
	if err != nil {
		return err
	}
	var tags []tag
	for _, l := range t.Labels {
		if !isSetting(l.Name) {
			tags = append(tags, tag{&l.Name, &l.Value})
		}
	}
	return c.answer("Tags", tags)
}

type timeToLiveRequest struct {
	onTable
	TimeToLiveSpecification *struct {
		AttributeName *string
		Enabled       *bool
	}
}

func (c *call) updateTimeToLive(r *timeToLiveRequest) error {
	var k constraints
	spec := r.TimeToLiveSpecification
	if k.present(spec != nil, "timeToLiveSpecification") {
		k.attributeName(spec.AttributeName, "timeToLiveSpecification.attributeName")
		k.present(spec.Enabled != nil, "timeToLiveSpecification.enabled")
	}
	t, err := c.tableToChange(r.onTable, k)
	if err != nil {
		return err
	}
	change := &api.SetExpiry{Table: t.Name}
	switch retry := IsRetry(c.request); { // An earlier try may have made the change.
	case t.Expires != "" && t.Expires != *spec.AttributeName:
		return invalid("TimeToLive is active on a different AttributeName: current AttributeName is %s", t.Expires)
	case t.Expires != "" && *spec.Enabled && !retry:
		return invalid("TimeToLive is already enabled")
	case t.Expires == "" && !*spec.Enabled && !retry:
		return invalid("TimeToLive is already disabled")
	case *spec.Enabled:
		change.Field = *spec.AttributeName
	}
	if err := c.alter(&api.AlterRequest{Change: &api.AlterRequest_SetExpiry{SetExpiry: change}}); err != nil {
		return err
	}
	return c.answer("TimeToLiveSpecification", spec)
}

func (c *call) describeTimeToLive(r *onTable) error {
	if err := r.checkName(); err != nil {
		return err
	}
	t, err := c.freshTable(r.name(), true)
	if err != nil {
		return err
	}
	shown := map[string]string{"TimeToLiveStatus": "DISABLED"}
	if t.Expires != "" {
		shown = map[string]string{"TimeToLiveStatus": "ENABLED", "AttributeName": t.Expires}
	}
	return c.answer("TimeToLiveDescription", shown)
}
