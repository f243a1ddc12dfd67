package httphead

import (
	"net/http"
	"net/textproto"
	"slices"
	"strings"
)

// usualFields is how many names fit on the stack.
const usualFields = 32

// Append appends what [http.Header.WriteSubset] would write, for the names that skip does not choose. That may be nil.
func Append(text []byte, h http.Header, skip func(name string) bool) []byte {
	type field struct {
		name   string
		values []string
	}
	fields := make([]field, 0, usualFields)
	for name, values := range h {
		if len(values) > 0 && (skip == nil || !skip(name)) && name != "" && span(name, &inName) == len(name) {
			fields = append(fields, field{name, values})
		}
	}
	slices.SortFunc(fields, func(a, b field) int {
		if a.name[0] != b.name[0] {
			return int(a.name[0]) - int(b.name[0])
		}
		return strings.Compare(a.name, b.name)
	})
	for _, f := range fields {
		for _, value := range f.values {
			if strings.IndexByte(value, '\n') >= 0 || strings.IndexByte(value, '\r') >= 0 {
				value = strings.ReplaceAll(strings.ReplaceAll(value, "\n", " "), "\r", " ")
			}
			text = append(append(text, f.name...), ": "...)
			text = append(append(text, textproto.TrimString(value)...), lineEnd...)
		}
	}
	return text
}
