package kafka

import (
	"reflect"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// claimReply waits for the memory to encode a reply whose size its request does not bound.
// Until then its bytes are those of the groups, which all who ask share.
func (c *conn) claimReply(r *request, resp kmsg.Response, out *encoder) (err error) {
	if !r.api.appetite.tellsOfGroups {
		return nil
	}
	size := mostEncodedBytes(reflect.ValueOf(resp))
	if size <= smallReplyBytes {
		return nil
	}
	if out.memory, err = c.claim(c.writing, c.server.replies, size); err != nil {
		return err
	}
	out.memory.resize(size) // one claim is granted only so much
	out.reserve(size)
	return nil
}

// mostEncodedBytes bounds what a part of a message takes on the wire, in any version.
func mostEncodedBytes(v reflect.Value) (size int) {
	const lengthBytes = 5
	switch v.Kind() {
	case reflect.Pointer:
		if v.IsNil() {
			return lengthBytes
		}
		return mostEncodedBytes(v.Elem())
	case reflect.String:
		return lengthBytes + v.Len()
	case reflect.Slice:
		if v.Type().Elem().Kind() == reflect.Uint8 {
			return lengthBytes + v.Len()
		}
		for i := range v.Len() {
			size += mostEncodedBytes(v.Index(i))
		}
		return lengthBytes + size
	case reflect.Struct:
		for i := range v.NumField() {
			size += mostEncodedBytes(v.Field(i))
		}
		return size
	}
	return int(v.Type().Size())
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
