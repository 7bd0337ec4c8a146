package attack

import (
	"context"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// UnknownGroups asks on 50 connections about 5,000 groups that do not exist, and
// every few seconds hangs up without its answers. It needs the right to read them.
func UnknownGroups(ctx context.Context, t Target) error {
	const timeout = 5 * time.Second
	for ctx.Err() == nil {
		round, hangUp := context.WithTimeout(ctx, timeout)
		err := t.hoardByKafka(round, 50, func(name string) kmsg.Request {
			req := kmsg.NewPtrDescribeGroupsRequest()
			for i := range 5000 {
				req.Groups = append(req.Groups, fmt.Sprint(name, "-", i))
			}
			return req
		})
		hangUp()
		if err != nil {
			return err
		}
	}
	return nil
}
