package kafka

// The settings of groups, in DescribeConfigs, AlterConfigs and IncrementalAlterConfigs.
//
// A group has one, and need not exist. As with Kafka's own, its default for the cluster
// is a setting of the broker with the empty name, which has "group." in front.

import (
	"cmp"
	"context"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/group"
)

const (
	defaultDurabilitySetting = "group." + groupstore.DurabilitySetting

	durabilityDoc = "What must have a commit that moves forward before it is confirmed: the bucket, or the catalog, which is far quicker. " +
		"With catalog, losing the whole catalog together with the group's coordinator can lose a second of commits."
)

var (
	errGroupDenied  = refusal{kerr.GroupAuthorizationFailed, "not authorized for the group's settings"}
	errGroupSetting = refusal{kerr.InvalidConfig, "a group's only setting is " + groupstore.DurabilitySetting}
	errGroupName    = refusal{kerr.InvalidRequest, fmt.Sprintf("a group's name must have 1 to %d bytes", group.MaxNameBytes)}
)

// mayConfigureGroup checks a request to read or change a group's settings.
func mayConfigureGroup(who *caller, op access.Operation, name string) error {
	if err := who.judge(errGroupDenied, func(r *access.Rights) bool { return r.Allows(op, access.Group(name)) }); err != nil {
		return err
	}
	if name == "" || len(name) > group.MaxNameBytes {
		return errGroupName
	}
	return nil
}

func (s *Server) configureGroup(ctx context.Context, who *caller, name string, validateOnly bool, edit func(topic.Config) error) error {
	who.nextChange()
	if err := mayConfigureGroup(who, access.AlterConfigs, name); err != nil {
		return err
	}
	return s.changeGroupSettings(ctx, validateOnly, func(settings *groupstore.Settings) error {
		own, err := editDurability(groupstore.DurabilitySetting, settings.Own(name), edit, errGroupSetting)
		settings.SetOwn(name, own)
		return err
	})
}

func (s *Server) configureCluster(ctx context.Context, who *caller, validateOnly bool, edit func(topic.Config) error) error {
	who.nextChange()
	if err := who.onCluster(access.AlterConfigs); err != nil {
		return err
	}
	return s.changeGroupSettings(ctx, validateOnly, func(settings *groupstore.Settings) (err error) {
		settings.Default, err = editDurability(defaultDurabilitySetting, settings.Default, edit, errBrokerSetting)
		return err
	})
}

func (s *Server) changeGroupSettings(ctx context.Context, validateOnly bool, change func(*groupstore.Settings) error) error {
	// An edit is good or bad whatever is stored.
	if err := change(new(groupstore.Settings)); err != nil || validateOnly {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, changeLimit)
	defer cancel()
	return s.cfg.Groups.Configure(whileWanted(ctx), change)
}

// editDurability applies a request's edit to a resource whose only setting has this name. An empty Durability is none.
func editDurability(name string, old groupstore.Durability, edit func(topic.Config) error, errOtherName error) (groupstore.Durability, error) {
	config := topic.Config{}
	if old != "" {
		config[name] = string(old)
	}
	if err := edit(config); err != nil {
		return "", err
	}
	value, isSet := config[name]
	delete(config, name)
	if len(config) > 0 {
		return "", errOtherName
	}
	if isSet && !groupstore.Durability(value).IsValid() {
		return "", refusal{kerr.InvalidConfig, fmt.Sprintf("%s must be bucket or catalog, not %q", name, value)}
	}
	return groupstore.Durability(value), nil
}

// describeDurability shows a Durability under a name. It is own, or else the cluster's default, or else Tarn's.
func describeDurability(name string, own, clusterDefault groupstore.Durability, req *kmsg.DescribeConfigsRequest) describedConfig {
	type synonym = kmsg.DescribeConfigsResponseResourceConfigConfigSynonym
	var synonyms []synonym
	if own != "" {
		synonyms = append(synonyms, synonym{Name: name, Value: new(string(own)), Source: kmsg.ConfigSourceGroupConfig})
	}
	if clusterDefault != "" {
		synonyms = append(synonyms, synonym{Name: defaultDurabilitySetting, Value: new(string(clusterDefault)), Source: kmsg.ConfigSourceDynamicDefaultBrokerConfig})
	}
	synonyms = append(synonyms, synonym{Name: defaultDurabilitySetting, Value: new(string(groupstore.BucketDurability)), Source: kmsg.ConfigSourceDefaultConfig})

	c := describedConfig{Name: name, Value: synonyms[0].Value, Source: synonyms[0].Source, ConfigType: kmsg.ConfigTypeString}
	c.IsDefault = cmp.Or(own, clusterDefault) == ""
	if req.IncludeSynonyms {
		c.ConfigSynonyms = synonyms
	}
	if req.IncludeDocumentation {
		c.Documentation = new(durabilityDoc)
	}
	return c
}

// A settingsReader reads the settings of groups at most once for a request.
type settingsReader func() (groupstore.Settings, error)

func groupConfigs(who *caller, name string, read settingsReader, req *kmsg.DescribeConfigsRequest) ([]describedConfig, error) {
	if err := mayConfigureGroup(who, access.DescribeConfigs, name); err != nil {
		return nil, err
	}
	settings, err := read()
	if err != nil {
		return nil, err
	}
	return []describedConfig{describeDurability(groupstore.DurabilitySetting, settings.Own(name), settings.Default, req)}, nil
}

// clusterConfigs returns what has been set for the whole cluster.
func clusterConfigs(read settingsReader, req *kmsg.DescribeConfigsRequest) ([]describedConfig, error) {
	settings, err := read()
	if err != nil || settings.Default == "" {
		return nil, err
	}
	return []describedConfig{describeDurability(defaultDurabilitySetting, "", settings.Default, req)}, nil
}
