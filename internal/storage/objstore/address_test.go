package objstore

import (
	"slices"
	"testing"
)

func TestAnEndpointThatIsOnlyWrittenDifferentlyIsTheSameAddress(t *testing.T) {
	known := S3Config{Bucket: "tarn", Endpoints: []string{"https://a", "https://b:9000"}}.addresses()
	for _, c := range []struct {
		bucket    string
		endpoints []string
		same      bool
	}{
		{"tarn", []string{"https://b:9000", "https://a"}, true},
		{"tarn", []string{"https://c", "https://b:9000"}, true},
		{"tarn", []string{"HTTP://A/"}, true},
		{"tarn", []string{"https://a:443"}, true},
		{"tarn", []string{"http://a:80/"}, true},
		{"tarn", []string{"https://a:80"}, false},
		{"tarn", []string{"https://b"}, false},
		{"tarn", nil, false},
		{"copy", []string{"https://a"}, false},
	} {
		own := S3Config{Bucket: c.bucket, Endpoints: c.endpoints}.addresses()
		if same := slices.ContainsFunc(own, func(address string) bool { return slices.Contains(known, address) }); same != c.same {
			t.Errorf("%q and %q share an address: %v", own, known, same)
		}
	}
}
