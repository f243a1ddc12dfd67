package gateway

import (
	"net/http"
	"reflect"

	"golang.org/x/net/http/httpguts"
)

// setTrailers ends a gRPC call with trailers of any name, as gRPC allows.
func setTrailers(w http.ResponseWriter, trailers http.Header) {
	for name, values := range trailers {
		if httpguts.ValidTrailerHeader(name) {
			w.Header()[http.TrailerPrefix+name] = values
		} else if declared := declaredTrailers(w); declared != nil && len(values) > 0 {
			w.Header()[name], *declared = values, append(*declared, name)
		}
	}
}

// declaredTrailers returns the list of the trailers that net/http's HTTP/2 server will send, or nil. That server lets
// no handler declare a name which HTTP forbids there, such as Authorization, and has no option for it.
// TestACallKeepsTrailersOfAnyName fails if a version of Go keeps the list elsewhere.
func declaredTrailers(w http.ResponseWriter) *[]string {
	if wrapper, ok := w.(interface{ Unwrap() http.ResponseWriter }); ok {
		return declaredTrailers(wrapper.Unwrap())
	}
	value := reflect.ValueOf(w)
	for _, field := range [...]string{"rws", "trailers"} {
		if value.Kind() != reflect.Pointer || value.Elem().Kind() != reflect.Struct {
			return nil
		}
		value = value.Elem().FieldByName(field)
	}
	if !value.IsValid() || value.Type() != reflect.TypeFor[[]string]() {
		return nil
	}
	return (*[]string)(value.Addr().UnsafePointer())
}
