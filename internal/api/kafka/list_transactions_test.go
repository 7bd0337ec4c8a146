package kafka

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/base/pattern"
)

func TestAPatternOfTransactionalIDsIsWeighed(t *testing.T) {
	c := newFixture(t).dial()
	for source, want := range map[string]int16{
		"(?:" + strings.Repeat(".?", 500) + "){1000}x": kerr.InvalidRegularExpression.Code,
		"a)|(b":             kerr.InvalidRegularExpression.Code,
		`billing-\d{1,9}.*`: 0,
	} {
		resp := ask[*kmsg.ListTransactionsResponse](c, &kmsg.ListTransactionsRequest{Version: 2, DurationFilterMillis: -1, TransactionalIDPattern: &source})
		expect(t, fmt.Sprintf("%.20s", source), resp.ErrorCode, want)
	}
}

func TestMatchingTransactionalIDsEnds(t *testing.T) {
	// Each takes milliseconds, so all would take an hour.
	ids := make([]kmsg.ListTransactionsResponseTransactionState, 500_000)
	name := strings.Repeat("a", 1000)
	for i := range ids {
		ids[i].TransactionalID = name
	}
	heavy := must(pattern.Whole("(?:a*){320}x"))
	if _, err := keepMatching(t.Context(), heavy, ids); !errors.Is(err, kerr.InvalidRegularExpression) {
		t.Errorf("with its client there: %v", err)
	}
	gone, leave := context.WithCancel(t.Context())
	leave()
	if _, err := keepMatching(gone, heavy, ids); !errors.Is(err, context.Canceled) {
		t.Errorf("with its client gone: %v", err)
	}
}
