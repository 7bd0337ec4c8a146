package kafka

// DescribeClientQuotas and AlterClientQuotas, versions 0 and 1.
//
//   - Entities are users and client ids. There are no quotas by address, nor on creating topics.
//   - An entry is made whole or not at all, as in Kafka. The valid entries of a
//     request are one change, so if they are too many, all of them fail.
//   - Package admission enforces them.

import (
	"cmp"
	"context"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/quota"
)

// Kafka's types of entity.
const (
	userEntity     = "user"
	clientIDEntity = "client-id"
	addressEntity  = "ip"
)

type quotaComponent = kmsg.DescribeClientQuotasRequestComponent

func (s *Server) describeClientQuotas(ctx context.Context, who *caller, req *kmsg.DescribeClientQuotasRequest) *kmsg.DescribeClientQuotasResponse {
	ctx, cancel := context.WithTimeout(ctx, changeLimit)
	defer cancel()
	var set *quota.Set
	err := cmp.Or(who.onCluster(access.DescribeConfigs), checkQuotaFilter(req.Components))
	if err == nil {
		set, err = s.cfg.Quotas.Latest(ctx)
	}
	resp := &kmsg.DescribeClientQuotasResponse{Entries: []kmsg.DescribeClientQuotasResponseEntry{}}
	resp.ErrorCode, resp.ErrorMessage = explained(err)
	for _, e := range set.Entities() {
		if selectsEntity(req, e) {
			resp.Entries = append(resp.Entries, describeEntity(e, set.Rates(e)))
		}
	}
	return resp
}

func checkQuotaFilter(components []quotaComponent) error {
	seen := map[string]bool{}
	for _, c := range components {
		exact := c.MatchType == kmsg.QuotasMatchTypeExact
		switch {
		case c.EntityType != userEntity && c.EntityType != clientIDEntity && c.EntityType != addressEntity:
			return refusal{kerr.UnsupportedVersion, fmt.Sprintf("there is no type of entity %q", c.EntityType)}
		case seen[c.EntityType]:
			return errRepeated
		case c.MatchType < kmsg.QuotasMatchTypeExact || c.MatchType > kmsg.QuotasMatchTypeAny, exact != (c.Match != nil):
			return refusal{kerr.InvalidRequest, "a filter matches exactly one name, or without a name the default or any"}
		}
		seen[c.EntityType] = true
	}
	return nil
}

// selectsEntity reports whether e has each part that a filter names and, if that is strict, no other.
func selectsEntity(filter *kmsg.DescribeClientQuotasRequest, e quota.Entity) bool {
	unmatched := map[string]quota.Name{userEntity: e.User, clientIDEntity: e.ClientID}
	for _, c := range filter.Components {
		name := unmatched[c.EntityType]
		matches := name != quota.Name{}
		if c.MatchType != kmsg.QuotasMatchTypeAny {
			matches = name == quotaName(c.Match)
		}
		if !matches {
			return false
		}
		delete(unmatched, c.EntityType)
	}
	return !filter.Strict || unmatched[userEntity] == quota.Name{} && unmatched[clientIDEntity] == quota.Name{}
}

// quotaName reads a name of the protocol, in which null is the default.
func quotaName(text *string) quota.Name {
	if text == nil {
		return quota.Default
	}
	return quota.Called(*text)
}

func describeEntity(e quota.Entity, rates quota.Rates) (entry kmsg.DescribeClientQuotasResponseEntry) {
	add := func(entityType string, name quota.Name) {
		part := kmsg.DescribeClientQuotasResponseEntryEntity{Type: entityType}
		if name.Named {
			part.Name = &name.Text
		}
		if name.Named || name.Default {
			entry.Entity = append(entry.Entity, part)
		}
	}
	add(userEntity, e.User)
	add(clientIDEntity, e.ClientID)
	for kind := range quota.Kinds {
		if rates[kind] > 0 {
			entry.Values = append(entry.Values, kmsg.DescribeClientQuotasResponseEntryValue{Key: kind.String(), Value: rates[kind]})
		}
	}
	return entry
}

func (s *Server) alterClientQuotas(ctx context.Context, who *caller, req *kmsg.AlterClientQuotasRequest) *kmsg.AlterClientQuotasResponse {
	denied := who.onCluster(access.AlterConfigs)
	invalid := make([]error, len(req.Entries))
	var changes []quota.Change
	seen := map[quota.Entity]bool{}
	for i, entry := range req.Entries {
		change, err := quotaChange(entry)
		if err == nil && seen[change.Entity] {
			err = errRepeated
		}
		invalid[i] = err
		if err == nil {
			seen[change.Entity] = true
			changes = append(changes, change)
		}
	}
	var failed error
	if denied == nil && len(changes) > 0 {
		ctx, cancel := context.WithTimeout(ctx, changeLimit)
		defer cancel()
		failed = changeTarget(ctx, target{kind: allQuotas}, func(ctx context.Context) error { return s.cfg.Quotas.Alter(ctx, changes, req.ValidateOnly) })
	}

	resp := new(kmsg.AlterClientQuotasResponse)
	for i, entry := range req.Entries {
		var result kmsg.AlterClientQuotasResponseEntry
		result.ErrorCode, result.ErrorMessage = explained(cmp.Or(denied, invalid[i], failed))
		for _, part := range entry.Entity {
			result.Entity = append(result.Entity, kmsg.AlterClientQuotasResponseEntryEntity{Type: part.Type, Name: part.Name})
		}
		resp.Entries = append(resp.Entries, result)
	}
	return resp
}

func quotaChange(entry kmsg.AlterClientQuotasRequestEntry) (quota.Change, error) {
	change := quota.Change{Set: map[quota.Kind]float64{}}
	names := map[string]*quota.Name{userEntity: &change.Entity.User, clientIDEntity: &change.Entity.ClientID}
	for _, part := range entry.Entity {
		name := names[part.Type]
		if name == nil {
			return change, fmt.Errorf("%w: an entity is one %s, one %s or both", quota.ErrInvalid, userEntity, clientIDEntity)
		}
		*name = quotaName(part.Name)
		delete(names, part.Type)
	}
	var touched [quota.Kinds]bool
	for _, op := range entry.Ops {
		kind, err := quota.KindNamed(op.Key)
		switch {
		case err != nil:
			return change, err
		case touched[kind]:
			return change, errRepeated
		case op.Remove:
			change.Remove = append(change.Remove, kind)
		default:
			change.Set[kind] = op.Value
		}
		touched[kind] = true
	}
	return change, change.Validate()
}
