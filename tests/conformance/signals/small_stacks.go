// Goroutines keep their small stacks while signals stop them for the collector. SIGTERM then kills, by Go's default.
package main

import (
	"log"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"
)

func sum(depth int) int {
	if depth == 0 {
		runtime.Gosched()
		return 0
	}
	kept := []int{depth, time.Now().Nanosecond()}
	return sum(depth-1) + kept[0]
}

func main() {
	if len(os.Args) > 1 {
		syscall.Kill(os.Getpid(), syscall.SIGTERM)
		time.Sleep(time.Minute)
		return
	}
	// Only a signal takes the core from this one.
	go func() {
		for {
		}
	}()
	var group sync.WaitGroup
	for index := 0; index < 1000; index++ {
		group.Add(1)
		go func(depth int) {
			defer group.Done()
			if depth%100 == 0 {
				runtime.GC()
			}
			if got := sum(depth % 200); got != depth%200*(depth%200+1)/2 {
				log.Fatalln("a stack was damaged:", depth, got)
			}
		}(index)
	}
	group.Wait()

	child := exec.Command(os.Args[0], "die")
	child.Run()
	if status := child.ProcessState.Sys().(syscall.WaitStatus); !status.Signaled() || status.Signal() != syscall.SIGTERM {
		log.Fatalln("the child ended with", status)
	}
}
