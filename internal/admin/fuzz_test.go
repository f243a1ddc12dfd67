package admin

import (
	"bytes"
	"io"
	"net/http/httptest"
	"testing"
)

func FuzzDeployBody(f *testing.F) {
	f.Add([]byte(`{"spec":"name: shop\nimage: x\nport: 80\nstate: /data","image_bytes":3}abc tar`))
	f.Fuzz(func(t *testing.T, body []byte) {
		request, payload, err := readJSON[Deployment](httptest.NewRequest("POST", "/", bytes.NewReader(body)))
		if err == nil {
			rest, _ := io.ReadAll(payload)
			if !bytes.HasSuffix(body, rest) {
				t.Errorf("the payload %q is not what followed the request", rest)
			}
			_, err = request.parseSpec()
		}
		if err != nil && describe(err).Code != Invalid {
			t.Errorf("a bad request is reported as %+v", describe(err))
		}
	})
}
