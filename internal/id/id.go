// Package id holds the names and counters that every layer shares. Each has a
// type of its own, so that a term cannot be passed where a version is meant.
package id

import (
	"fmt"
	"strconv"
	"strings"
)

// Node is the name of one machine's Driftwell process. It is unique in a
// cluster and survives restarts and the loss of the node's disk.
type Node string

// Tenant is a customer of the cluster. The empty one is the operator.
type Tenant string

// Site is the name of a place whose nodes may all fail together.
type Site string

// Incarnation tells apart the histories that have shared a service's name. It
// grows when the name is reused or a loss is accepted, by any amount, and is never zero.
type Incarnation uint64

// Service names one history of one service.
type Service struct {
	Name        string      `json:"name"`
	Incarnation Incarnation `json:"incarnation"`
}

// String returns a form that is safe as a file name, such as "quaystall@3".
func (s Service) String() string { return fmt.Sprintf("%s@%d", FileName(s.Name), s.Incarnation) }

// FileName returns a service's name in a form that is safe as a file's. That of the instance "shop/ada" is "shop+ada".
func FileName(name string) string { return strings.Replace(name, "/", "+", 1) }

// NameOfFile reverses [FileName].
func NameOfFile(file string) string { return strings.Replace(file, "+", "/", 1) }

// InstanceOf returns the name of a service's instance for a key.
func InstanceOf(service, key string) string { return service + "/" + key }

// IsInstance reports whether a name is an instance's.
func IsInstance(name string) bool { return strings.Contains(name, "/") }

// ParentOf returns the name of an instance's service. Any other name it returns as it is.
func ParentOf(name string) string {
	parent, _, _ := strings.Cut(name, "/")
	return parent
}

// KeyOf returns an instance's key, or nothing for a service.
func KeyOf(name string) string {
	_, key, _ := strings.Cut(name, "/")
	return key
}

// ParseService reverses [Service.String].
func ParseService(text string) (Service, error) {
	name, number, _ := strings.Cut(text, "@")
	incarnation, err := strconv.ParseUint(number, 10, 64)
	if err != nil || name == "" || incarnation == 0 {
		return Service{}, fmt.Errorf("%q is not of the form name@incarnation", text)
	}
	return Service{Name: NameOfFile(name), Incarnation: Incarnation(incarnation)}, nil
}

// Version counts the cuts of a service's state. A committed version names the
// same bytes on every copy, for the life of the incarnation.
type Version uint64

// Release counts the deploys of an incarnation, from 1. It names one image, spec
// and set of secrets.
type Release uint64

// Term is a Raft term. At most one member is primary in each.
type Term uint64

// Index is a position in a group's log.
type Index uint64

// Member identifies one run of a node in a group. A node that crashes comes
// back under a new one, and none is ever reused.
type Member uint64
