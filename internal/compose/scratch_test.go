package compose_test

import "testing"

func TestADirectoryThatMayHoldDataIsNotScratch(t *testing.T) {
	const onlyCache = "may have [/var/cache]"
	web := func(keys string) string { return "web: {image: shop, ports: ['80:8080'], " + keys + "}" }
	try(t, map[string]example{
		"the working directory": {services: web("working_dir: /var/log/shop"), want: onlyCache},
		"a mounted file's setting": {services: web("volumes: ['./kafka.conf:/etc/kafka.conf']"), want: onlyCache,
			files: map[string]string{"kafka.conf": "log.dirs=/var/log/kafka\n"}},
		"a mounted directory's": {services: web("volumes: ['./conf:/etc/kafka:ro']"), want: onlyCache,
			files: map[string]string{"conf/kafka.conf": "log.dirs=/var/log/kafka\n"}},
		"a config's": {services: web("configs: [a]"), want: onlyCache,
			rest: "configs: {a: {content: 'dir /var/log/kafka'}}"},
		"an image that is not yet built": {services: "web: {build: ., ports: ['80:8080']}", want: "may have []"},
		"only a log": {services: web("volumes: ['./a.conf:/etc/a.conf']"),
			want:  "has scratch [], may have [/var/log /var/cache]",
			files: map[string]string{"a.conf": "access_log /var/log/nginx/access.log;\n"}},
	})
}
