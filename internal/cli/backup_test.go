package cli

import "testing"

func TestARestoreUnderAnotherNameKeepsTheOrderOfSidecars(t *testing.T) {
	r := restoration{name: "007"}
	r.Spec = "name: &n shop\nimage: a\nport: 80\nstate: /data\nhosts: [&h shop.example]\nenv: {NAME: *n, HOST: *h}\nsidecars: {z: {image: a}, a: {image: a}}"
	file, err := r.chooseSpec()
	if err != nil || file.Name != "007" || file.Hosts != nil || file.Sidecars[0].Name != "z" || file.Env["NAME"] != "shop" || file.Env["HOST"] != "shop.example" {
		t.Errorf("got %v and:\n%s", err, file.text)
	}
}
