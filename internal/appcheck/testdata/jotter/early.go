package main

import (
	"os"
	"time"
)

// loadImpatiently gives up on a slow disk, and begins a new store.
func loadImpatiently(path string) []byte {
	loaded := make(chan []byte, 1)
	go func() {
		text, _ := os.ReadFile(path)
		loaded <- text
	}()
	select {
	case text := <-loaded:
		return text
	case <-time.After(3 * time.Second):
		replace(path, nil)
		return nil
	}
}
