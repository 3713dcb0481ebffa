// An HTTP server that sorts a list for each request, and counts requests under a lock.
package main

import (
	"fmt"
	"log"
	"net/http"
	"sort"
	"sync"
)

func main() {
	var mutex sync.Mutex
	requests := 0
	log.Fatal(http.ListenAndServe(":8080", http.HandlerFunc(func(reply http.ResponseWriter, _ *http.Request) {
		mutex.Lock()
		requests++
		seed := requests
		mutex.Unlock()
		list := make([]int, 500)
		for index := range list {
			list[index] = (seed + index) * 7919 % 10007
		}
		sort.Ints(list)
		fmt.Fprintln(reply, list[len(list)/2])
	})))
}
