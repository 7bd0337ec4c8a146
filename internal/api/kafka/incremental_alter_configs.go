package kafka

// IncrementalAlterConfigs, versions 0 and 1.
//
//   - Topics can be altered, and so can the settings of group_configs.go.
//   - Only the settings of listSettings can be appended to or subtracted from.

import (
	"context"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/topic"
)

var listSettings = []string{
	topic.CleanupPolicy, topic.TableBloomColumns, "follower.replication.throttled.replicas", "leader.replication.throttled.replicas",
}

func (s *Server) incrementalAlterConfigs(ctx context.Context, who *caller, req *kmsg.IncrementalAlterConfigsRequest) *kmsg.IncrementalAlterConfigsResponse {
	resp := kmsg.NewPtrIncrementalAlterConfigsResponse()
	for _, asked := range req.Resources {
		answer := kmsg.IncrementalAlterConfigsResponseResource{ResourceType: asked.ResourceType, ResourceName: asked.ResourceName}
		answer.ErrorCode, answer.ErrorMessage = explained(s.configure(ctx, who, asked.ResourceType, asked.ResourceName, req.ValidateOnly,
			func(config topic.Config) error {
				if err := checkEdits(asked.Configs, func(c kmsg.IncrementalAlterConfigsRequestResourceConfig) (string, bool) {
					return c.Name, c.Value != nil || c.Op == kmsg.IncrementalAlterConfigOpDelete
				}); err != nil {
					return err
				}
				for _, c := range asked.Configs {
					if err := alterConfig(config, c); err != nil {
						return err
					}
				}
				return nil
			}))
		resp.Resources = append(resp.Resources, answer)
	}
	return resp
}

func alterConfig(config topic.Config, c kmsg.IncrementalAlterConfigsRequestResourceConfig) error {
	switch c.Op {
	case kmsg.IncrementalAlterConfigOpSet:
		return setConfig(config, c.Name, c.Value)
	case kmsg.IncrementalAlterConfigOpDelete:
		delete(config, c.Name)
		return nil
	case kmsg.IncrementalAlterConfigOpAppend, kmsg.IncrementalAlterConfigOpSubtract:
		if !slices.Contains(listSettings, c.Name) {
			return refusal{kerr.InvalidConfig, c.Name + " is not a list, so it can only be set or deleted"}
		}
		list := listItems(config.Value(c.Name))
		for _, item := range listItems(*c.Value) {
			if c.Op == kmsg.IncrementalAlterConfigOpSubtract {
				list = slices.DeleteFunc(list, func(held string) bool { return held == item })
			} else if !slices.Contains(list, item) {
				list = append(list, item)
			}
		}
		config[c.Name] = strings.Join(list, ",")
		return nil
	}
	return refusal{kerr.InvalidRequest, "unknown operation on " + c.Name}
}

func listItems(value string) []string {
	return strings.FieldsFunc(value, func(r rune) bool { return r == ',' || r == ' ' })
}
