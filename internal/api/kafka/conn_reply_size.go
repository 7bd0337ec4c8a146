package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/api/kafka/admission"
	"github.com/tarnhq/tarn/internal/api/kafka/codec"
)

// reserveReply waits for the memory to encode a reply whose size its request does not bound.
// Until then its bytes are those of the groups, which all who ask share.
func (c *conn) reserveReply(r *request, resp kmsg.Response, out *encoder) (err error) {
	if !r.api.appetite.tellsOfGroups {
		return nil
	}
	size := codec.MostEncodedBytes(resp)
	if size <= smallReplyBytes {
		return nil
	}
	if out.memory, err = c.admission.Reserve(c.writing, admission.Replies, size); err != nil {
		return err
	}
	out.memory.Resize(size) // one reservation is granted only so much
	out.Reserve(size)
	return nil
}

// listsAllOffsets reports whether a request asks for every offset of some group.
func listsAllOffsets(req kmsg.Request) bool {
	fetch, ok := req.(*kmsg.OffsetFetchRequest)
	if !ok {
		return false
	}
	for _, g := range fetch.Groups {
		if g.Topics == nil {
			return true
		}
	}
	return fetch.Version < 8 && fetch.Topics == nil
}
