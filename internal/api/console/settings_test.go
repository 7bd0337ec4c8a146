package console

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/state/topic"
)

func TestAChangeIsRefusedUnlessTheTopicIsAsItWasShown(t *testing.T) {
	orders := &topic.Topic{Name: "orders", Partitions: 4, Config: topic.Config{"retention.ms": "-1"}}
	for fields, want := range map[string]error{
		`"setting": "retention.ms", "from": "-1", "value": "2000"`:   nil,
		`"setting": "retention.ms", "from": "1000", "value": "2000"`: errOtherValue,
		`"partitions": 5, "from": "4"`:                               nil,
		`"partitions": 5, "from": "2"`:                               errOtherValue,
	} {
		body := strings.NewReader(fmt.Sprintf(`{"id": %q, %s}`, idOf(orders), fields))
		if _, err := readChange(httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", body), orders); !errors.Is(err, want) {
			t.Errorf("%s gave %v, want %v", fields, err, want)
		}
	}
}
