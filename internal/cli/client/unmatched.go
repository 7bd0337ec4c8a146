package client

// A change that matches nothing fails, and names what came close. Kafka's requests confirm such a change, so the commands look for themselves.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/base/similar"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// maxACLsNamed is how many an error lists.
const maxACLsNamed = 10

// unmatchedACLs returns the error for those of a Grant's filters that have deleted nothing.
func (b Brokers) unmatchedACLs(ctx context.Context, g Grant, unmatched []aclFilter) error {
	var asked []string
	for _, f := range unmatched {
		what := "any operation"
		if f.Operation != kmsg.ACLOperationAny {
			what = lower(f.Operation)
		}
		if f.ResourceName != nil {
			what += fmt.Sprintf(" on %s %q", lower(f.ResourceType), resourceOf(f))
		}
		asked = append(asked, what)
	}
	message := fmt.Sprintf("user %q has no ACL to %s %s, so that is unchanged", g.User, lower(g.Permission), strings.Join(asked, ", or "))

	all, _ := b.readACLs(ctx, "") // the hint is not worth another error
	near := closeACLs(g.User, aclLines(all))
	if len(near) == 0 {
		return errors.New(message + "; `tarn acl list` shows the ACLs")
	}
	message += ". These remain:"
	for _, l := range near[:min(len(near), maxACLsNamed)] {
		message += fmt.Sprintf("\n  user %q: %s %s on %s %q, from host %s", l.User, l.Permission, l.Operation, l.On, l.Name, l.Host)
	}
	if len(near) > maxACLsNamed {
		message += fmt.Sprintf("\n  and %d more, which `tarn acl list` shows", len(near)-maxACLsNamed)
	}
	return errors.New(message)
}

// closeACLs returns a user's own, or else those of users with a similar name, and then those that are for everybody.
func closeACLs(user string, all []aclLine) (near []aclLine) {
	var users []string
	for _, l := range all {
		if l.User != access.Wildcard {
			users = append(users, l.User)
		}
	}
	meant := []string{user}
	if !slices.Contains(users, user) {
		meant = similar.To(user, users)
	}
	for _, name := range append(meant, access.Wildcard) {
		near = append(near, slices.DeleteFunc(slices.Clone(all), func(l aclLine) bool { return l.User != name })...)
	}
	return near
}

// checkLimitable refuses a quota for a user as whom nobody can connect.
func (b Brokers) checkLimitable(ctx context.Context, user string) error {
	if user == "" || user == Each {
		return nil
	}
	return b.administer(ctx, func(ctx context.Context, admin *kadm.Client) error {
		users, err := admin.DescribeUserSCRAMs(ctx)
		_, exists := users[user]
		switch {
		case errors.Is(err, kerr.SecurityDisabled) && user != access.Anonymous:
			return fmt.Errorf("this cluster has no users, so a quota for user %q would limit nobody; did you mean --client-id %q?", user, user)
		case errors.Is(err, kerr.SecurityDisabled), errors.Is(err, kerr.ClusterAuthorizationFailed):
			return nil // one may have the right to set quotas, and not to see the users
		case err == nil && !exists:
			return fmt.Errorf("%w %q, so the quota would limit nobody%s", errNoUser, user, similar.Hint(user, slices.Collect(maps.Keys(users))))
		}
		return err
	})
}

// checkHasQuotas refuses to delete some kinds of quota unless each is there. With no kinds, any one will do.
func (b Brokers) checkHasQuotas(ctx context.Context, w Whom, kinds []string) error {
	all, err := b.readQuotas(ctx)
	if err != nil {
		return err
	}
	var names []string
	for _, cells := range all {
		user, _ := cells["user"].(string)
		clientID, _ := cells["client-id"].(string)
		other := Whom{User: user, ClientID: clientID}
		if other != w {
			names = append(names, other.String())
			continue
		}
		for _, kind := range kinds {
			if cells[kind] == nil {
				return fmt.Errorf("nothing was changed, since %s has no quota of the kind %s; `tarn quota list` shows the quotas", w, kind)
			}
		}
		return nil
	}
	// The commonest slip is a client id in a user's place, or the reverse.
	swapped := Whom{User: w.ClientID, ClientID: w.User}
	if near := slices.Concat(similar.To(w.String(), names), similar.To(swapped.String(), names)); len(near) > 0 {
		return fmt.Errorf("%s has no quota; did you mean %s?", w, near[0])
	}
	return fmt.Errorf("%s has no quota; `tarn quota list` shows the quotas", w)
}

// checkUnsettable refuses a name that is neither one of this release's topic settings, nor among those that a broker has described.
func checkUnsettable(name string, described map[string]string) error {
	names := slices.Collect(maps.Keys(described))
	for _, s := range topic.Settings() {
		names = append(names, s.Name)
	}
	if slices.Contains(names, name) {
		return nil
	}
	return fmt.Errorf("nothing was changed, since a topic has no setting %q%s", name, similar.Hint(name, names))
}

// checkHasSetting refuses to unset anything for a name that has neither a group nor a setting. Whoever may not see those is believed.
func (b Brokers) checkHasSetting(ctx context.Context, name string) error {
	resp, err := exchange[*kmsg.DescribeConfigsResponse](ctx, b, &kmsg.DescribeConfigsRequest{
		Resources: []kmsg.DescribeConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeGroupConfig, ResourceName: name}},
	})
	if err != nil {
		return err
	}
	isOwn := func(c kmsg.DescribeConfigsResponseResourceConfig) bool {
		return c.Source == kmsg.ConfigSourceGroupConfig
	}
	for _, answer := range resp.Resources {
		if answer.ErrorCode != 0 || slices.ContainsFunc(answer.Configs, isOwn) {
			return nil
		}
	}
	return b.administer(ctx, func(ctx context.Context, admin *kadm.Client) error {
		listed, err := admin.ListGroups(ctx)
		if _, exists := listed[name]; err != nil || exists {
			return err
		}
		return fmt.Errorf("nothing was changed, since there is no group %q, and no setting for one%s", name, similar.Hint(name, listed.Groups()))
	})
}

// checkHasOffsets refuses to delete a group's offsets in a topic in which it has none.
func checkHasOffsets(ctx context.Context, admin *kadm.Client, group string, topics []string) error {
	offsets, err := admin.FetchOffsets(ctx, group)
	if err != nil {
		return err
	}
	for _, name := range topics {
		if len(offsets[name]) == 0 {
			return fmt.Errorf("nothing was changed, since no group %q has an offset in topic %q%s", group, name, similar.Hint(name, slices.Collect(maps.Keys(offsets))))
		}
	}
	return nil
}
