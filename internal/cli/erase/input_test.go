package erase

import (
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/state/erasure"
)

func TestOffsetsAreTakenOnlyIfTheirMeaningIsSure(t *testing.T) {
	got, err := ParseOffsets([]string{`"_kafka_partition","_kafka_offset"`, "_kafka_partition;_kafka_offset", "3,8", "0:5", "3\t7", "3;8"})
	if want := (erasure.Set{{First: 5, End: 6}, {Partition: 3, First: 7, End: 9}}); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
	for _, bad := range []string{"_kafka_offset,_kafka_partition", "id,amount", "1,2,3", "7", "-1:2", "1:2-5", "", "1:99999999999999999999"} {
		if got, err := ParseOffsets([]string{bad, "1,2"}); err == nil {
			t.Errorf("%q gives %v", bad, got)
		}
	}
}

func TestABadKeyIsRefusedWithoutBeingQuoted(t *testing.T) {
	for format, text := range map[string]string{"text": "a, b", "hex": "612C2062", "base64": "YSwgYg=="} {
		if keys, err := ParseKeys([]string{text}, format); err != nil || string(keys[0]) != "a, b" {
			t.Errorf("%s gives %q, %v", format, keys, err)
		}
		if _, err := ParseKeys([]string{"~secret", ""}, format); err == nil || strings.Contains(err.Error(), "~") {
			t.Errorf("%s gives %v", format, err)
		}
	}
}
