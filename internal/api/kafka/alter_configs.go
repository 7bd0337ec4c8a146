package kafka

// AlterConfigs, versions 0 to 2.
//
//   - Topics can be altered, and so can the settings of group_configs.go. As in Kafka, a setting that the request leaves
//     out goes back to its default. That is refused if the table would lose rows early.

import (
	"cmp"
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/topic"
)

var errBrokerSetting = refusal{kerr.InvalidRequest, "a broker's settings are its flags; only " + defaultDurabilitySetting + " can be changed, as the default of all brokers"}

func (s *Server) alterConfigs(ctx context.Context, who *caller, req *kmsg.AlterConfigsRequest) *kmsg.AlterConfigsResponse {
	resp := kmsg.NewPtrAlterConfigsResponse()
	for _, asked := range req.Resources {
		answer := kmsg.AlterConfigsResponseResource{ResourceType: asked.ResourceType, ResourceName: asked.ResourceName}
		answer.ErrorCode, answer.ErrorMessage = explained(s.configure(ctx, who, asked.ResourceType, asked.ResourceName, req.ValidateOnly,
			func(config topic.Config) error {
				if err := checkEdits(asked.Configs, func(c kmsg.AlterConfigsRequestResourceConfig) (string, bool) {
					return c.Name, c.Value != nil
				}); err != nil {
					return err
				}
				clear(config)
				for _, c := range asked.Configs {
					if err := setConfig(config, c.Name, c.Value); err != nil {
						return err
					}
				}
				return nil
			}))
		resp.Resources = append(resp.Resources, answer)
	}
	return resp
}

func (s *Server) configure(ctx context.Context, who *caller, kind kmsg.ConfigResourceType, name string, validateOnly bool, edit func(topic.Config) error) error {
	switch {
	case kind == kmsg.ConfigResourceTypeGroupConfig:
		return s.configureGroup(ctx, who, name, validateOnly, edit)
	case kind == kmsg.ConfigResourceTypeBroker && name == "":
		return s.configureCluster(ctx, who, validateOnly, edit)
	case kind != kmsg.ConfigResourceTypeTopic:
		return cmp.Or[error](who.onCluster(access.AlterConfigs), errBrokerSetting)
	}
	return s.change(ctx, who, access.AlterConfigs, topicRef{name: name}, func(ctx context.Context, t *topic.Topic) error {
		guarded, err := s.cfg.Deleter.GuardRows(ctx, t, edit)
		if err != nil || validateOnly {
			return err
		}
		return s.cfg.Topics.Configure(ctx, t.ID, guarded)
	})
}

// checkEdits refuses a setting that is changed twice, or without the value that it needs.
func checkEdits[Edit any](edits []Edit, about func(Edit) (name string, complete bool)) error {
	seen := make(map[string]bool, len(edits))
	for _, edit := range edits {
		name, complete := about(edit)
		if seen[name] {
			return refusal{kerr.InvalidRequest, "the request names " + name + " more than once"}
		}
		if !complete {
			return refusal{kerr.InvalidRequest, name + " needs a value"}
		}
		seen[name] = true
	}
	return nil
}

func setConfig(config topic.Config, name string, value *string) error {
	if value == nil {
		return refusal{kerr.InvalidConfig, name + " needs a value"}
	}
	config.Set(name, *value)
	return nil
}
