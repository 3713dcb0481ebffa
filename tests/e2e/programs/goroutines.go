// Many goroutines under garbage collection, HTTP, a child process, and then death by SIGTERM's default handler.
package main

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

func depth(n int, kept [][]byte) int {
	if n == 0 {
		time.Sleep(time.Millisecond)
		return len(kept)
	}
	return depth(n-1, append(kept, make([]byte, 512)))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	var total atomic.Int64
	var group sync.WaitGroup
	for i := 0; i < 2000; i++ {
		group.Add(1)
		go func(i int) {
			defer group.Done()
			total.Add(int64(depth(i%100, nil)))
		}(i)
	}
	group.Wait()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	fmt.Println("goroutines", total.Load(), memory.NumGC > 0)

	// Only the runtime's preemption signal gets the one processor back from this loop.
	var flag atomic.Bool
	go func() { time.Sleep(time.Millisecond); flag.Store(true) }()
	for !flag.Load() {
	}
	fmt.Println("preempted")

	listener := must(net.Listen("tcp", ":8080"))
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, r.URL.Path) }))
	reply := must(http.Get("http://" + must(os.Hostname()) + ":8080/hello"))
	fmt.Println("http", string(must(io.ReadAll(reply.Body))))
	fmt.Print(string(must(exec.Command("echo", "child").Output())))

	for key := range map[int]bool{1: true, 2: true, 3: true, 4: true, 5: true} {
		fmt.Println("chance", key, time.Now().UnixNano(), memory.NumGC)
		break
	}
	syscall.Kill(os.Getpid(), syscall.SIGTERM)
	time.Sleep(time.Hour)
}
