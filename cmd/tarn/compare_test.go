package main

import "testing"

func TestCompareSendsNoPasswordInClearUnlessItIsTold(t *testing.T) {
	t.Setenv("TARN_OLD_PASSWORD", "pencil")
	for _, c := range []struct {
		flags   compareCmd
		refused bool
	}{
		{compareCmd{OldMechanism: "PLAIN"}, true},
		{compareCmd{OldMechanism: "PLAIN", OldTLS: true}, false},
		{compareCmd{OldMechanism: "PLAIN", OldInsecure: true}, false},
		{compareCmd{OldMechanism: "SCRAM-SHA-512"}, false},
	} {
		c.flags.OldUser = "mirror"
		if _, err := c.flags.oldOptions(); (err != nil) != c.refused {
			t.Errorf("%+v gave %v", c.flags, err)
		}
	}
}
