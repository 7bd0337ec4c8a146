package query

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestRequestsBringExactlyWhatIsMissingWithinTheirSlack(t *testing.T) {
	const unit = 100 << 10 // so that spans and gaps fall on both sides of the limits
	spans := rapid.SliceOf(rapid.Custom(func(t *rapid.T) span {
		start := rapid.Int64Range(0, 200).Draw(t, "start")
		return span{start * unit, (start + rapid.Int64Range(0, 50).Draw(t, "length")) * unit}
	}))
	covers := func(spans []span, at int64) bool {
		return slices.ContainsFunc(spans, func(s span) bool { return s.start <= at && at < s.end })
	}
	rapid.Check(t, func(t *rapid.T) {
		wanted, held := spans.Draw(t, "wanted"), spans.Draw(t, "held")
		slack := rapid.Int64Range(0, 10).Draw(t, "slack") * unit
		missing := subtract(union(wanted), union(held))
		requests := gather(missing, slack)
		written := slices.Concat(requests...)
		for at := int64(0); at < 250*unit; at += unit {
			if covers(written, at) != (covers(wanted, at) && !covers(held, at)) {
				t.Fatalf("byte %d is wrong in %v", at, requests)
			}
		}
		var fetched int64
		for _, request := range requests {
			size := request[len(request)-1].end - request[0].start
			if size > maxGetBytes {
				t.Fatalf("%v is too long", request)
			}
			fetched += size
		}
		if fetched > totalLength(missing)+slack {
			t.Fatalf("%v takes %d bytes for %d", requests, fetched, totalLength(missing))
		}
	})
}
