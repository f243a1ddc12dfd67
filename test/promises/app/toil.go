package main

import (
	"net/http"
	"os"
	"os/exec"
	"time"
)

// serveToil answers at once, and leaves a job behind: in the server, or as a program of its own.
func serveToil(_ http.ResponseWriter, r *http.Request) {
	if how := r.PathValue("how"); how == "program" {
		job := exec.Command(os.Args[0], "toil", how)
		check(job.Start())
		go func() { check(job.Wait()) }()
	} else {
		go toil(how)
	}
}

// toil changes no file until its end. As a program it only waits, and otherwise it computes.
func toil(how string) {
	for end := time.Now().Add(8 * time.Second); time.Now().Before(end); {
		if how == "program" {
			time.Sleep(time.Until(end))
		}
	}
	check(os.WriteFile("/data/toil-"+how, nil, 0o644))
}
