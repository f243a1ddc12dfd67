package spec

import (
	"cmp"
	"strconv"
)

// usualPorts names the protocols other than HTTP that usually have these numbers.
var usualPorts = map[int]string{
	21: "ftp", 22: "ssh", 25: "smtp", 53: "dns", 110: "pop3", 143: "imap", 389: "ldap", 465: "smtps", 587: "submission",
	993: "imaps", 995: "pop3s", 1433: "mssql", 1883: "mqtt", 1935: "rtmp", 2222: "ssh-alt", 3306: "mysql", 4222: "nats",
	5432: "postgres", 5672: "amqp", 6379: "redis", 8883: "mqtts", 11211: "memcached", 27017: "mongodb", 33060: "mysqlx",
}

// IsUsuallyRaw reports whether a port's number suggests that it belongs under `ports`.
func IsUsuallyRaw(number int) bool { return usualPorts[number] != "" }

// UsualPortName suggests a name for one of `ports`.
func UsualPortName(number int) string { return cmp.Or(usualPorts[number], "tcp-"+strconv.Itoa(number)) }
