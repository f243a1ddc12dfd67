package id

import "testing"

func FuzzParseService(f *testing.F) {
	f.Add("quaystall@3")
	f.Fuzz(func(t *testing.T, text string) {
		service, err := ParseService(text)
		if err != nil {
			return
		}
		if again, err := ParseService(service.String()); err != nil || again != service || service.Incarnation == 0 {
			t.Errorf("%q is %+v, and then %+v: %v", text, service, again, err)
		}
	})
}
