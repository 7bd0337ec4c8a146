package up

import "testing"

func TestSecuringAFolderReplacesTheStoresKeyOnce(t *testing.T) {
	for name, s := range map[string]settings{
		"an open folder":                  {SecretKey: "public"},
		"one that an old release secured": {SecretKey: "public", Secrets: &secrets{Password: "kept"}},
	} {
		s.secure()
		first, password := s.SecretKey, s.Secrets.Password
		s.secure()
		if first == "public" || s.SecretKey != first || s.Secrets.Password != password {
			t.Errorf("%s had the keys %q and then %q", name, first, s.SecretKey)
		}
	}
}
