package health

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// After two seconds of silence the node may doubt its catalog, and then sends no suspicion.
func TestACallToTheCatalogThatHangsWakesAnIdleNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		a := NewActivity()
		go a.run(ctx)
		defer a.TimeCatalog()()
		if a.awaitLook(ctx) != nil {
			t.Error("the node has not looked at its gauges")
		}
	})
}
