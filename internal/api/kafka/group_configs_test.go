package kafka

import (
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestAGroupsSettingAndItsDefaultAreChangedAndDescribed(t *testing.T) {
	const onGroup, onBroker = kmsg.ConfigResourceTypeGroupConfig, kmsg.ConfigResourceTypeBroker
	c := newFixture(t).dial()
	// A nil value deletes the setting.
	alter := func(kind kmsg.ConfigResourceType, resource, name string, value *string, validateOnly bool) int16 {
		config := kmsg.IncrementalAlterConfigsRequestResourceConfig{Name: name, Value: value}
		if value == nil {
			config.Op = kmsg.IncrementalAlterConfigOpDelete
		}
		asked := kmsg.IncrementalAlterConfigsRequestResource{ResourceType: kind, ResourceName: resource}
		asked.Configs = append(asked.Configs, config)
		req := &kmsg.IncrementalAlterConfigsRequest{Version: 1, ValidateOnly: validateOnly}
		req.Resources = append(req.Resources, asked)
		return ask[*kmsg.IncrementalAlterConfigsResponse](c, req).Resources[0].ErrorCode
	}
	describe := func(kind kmsg.ConfigResourceType, resource string) (shown string) {
		req := &kmsg.DescribeConfigsRequest{Version: 4, Resources: []kmsg.DescribeConfigsRequestResource{{ResourceType: kind, ResourceName: resource}}}
		for _, config := range ask[*kmsg.DescribeConfigsResponse](c, req).Resources[0].Configs {
			shown += fmt.Sprintf("%s=%s from %v", config.Name, *config.Value, config.Source)
		}
		return shown
	}
	expect(t, "at first", describe(onGroup, "g"), "commit.durability=bucket from DEFAULT_CONFIG")
	expect(t, "the cluster at first", describe(onBroker, ""), "")

	expect(t, "a bad value", alter(onGroup, "g", "commit.durability", new("disk"), false), kerr.InvalidConfig.Code)
	expect(t, "an empty value", alter(onGroup, "g", "commit.durability", new(""), false), kerr.InvalidConfig.Code)
	expect(t, "another setting", alter(onGroup, "g", "consumer.session.timeout.ms", new("50000"), false), kerr.InvalidConfig.Code)
	expect(t, "no group", alter(onGroup, "", "commit.durability", new("catalog"), false), kerr.InvalidRequest.Code)
	expect(t, "one broker", alter(onBroker, "7", "group.commit.durability", new("catalog"), false), kerr.InvalidRequest.Code)
	expect(t, "validating", alter(onGroup, "g", "commit.durability", new("catalog"), true), 0)
	expect(t, "after those", describe(onGroup, "g"), "commit.durability=bucket from DEFAULT_CONFIG")

	expect(t, "setting the default", alter(onBroker, "", "group.commit.durability", new("catalog"), false), 0)
	expect(t, "the cluster", describe(onBroker, ""), "group.commit.durability=catalog from DYNAMIC_DEFAULT_BROKER_CONFIG")
	expect(t, "setting its own", alter(onGroup, "g", "commit.durability", new("bucket"), false), 0)
	expect(t, "the group", describe(onGroup, "g"), "commit.durability=bucket from GROUP_CONFIG")
	expect(t, "another group", describe(onGroup, "h"), "commit.durability=catalog from DYNAMIC_DEFAULT_BROKER_CONFIG")

	expect(t, "deleting its own", alter(onGroup, "g", "commit.durability", nil, false), 0)
	expect(t, "without its own", describe(onGroup, "g"), "commit.durability=catalog from DYNAMIC_DEFAULT_BROKER_CONFIG")
}
