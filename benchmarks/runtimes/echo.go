// With no argument, a server that echoes what it is sent. With HOST RATE SECONDS, a client that checks its replies.
package main

import (
	"fmt"
	"io"
	"log"
	"math/rand"
	"net"
	"os"
	"strconv"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func serve() {
	listener := must(net.Listen("tcp", ":8080"))
	for {
		go func(connection net.Conn) {
			buffer := make([]byte, 4096)
			for size, err := connection.Read(buffer); err == nil; size, err = connection.Read(buffer) {
				must(connection.Write(buffer[:size]))
			}
		}(must(listener.Accept()))
	}
}

func ask(host string, rate float64, seconds float64) {
	connection := must(net.Dial("tcp", host+":8080"))
	random := rand.New(rand.NewSource(time.Now().UnixNano()))
	reply := make([]byte, 64)
	began, count := time.Now(), 0
	for due := 0.0; due < seconds; due += random.ExpFloat64() / rate {
		time.Sleep(time.Until(began.Add(time.Duration(due * 1e9))))
		request := fmt.Sprintf("%63d\n", count)
		must(io.WriteString(connection, request))
		if must(io.ReadFull(connection, reply)); string(reply) != request {
			log.Fatal("a wrong reply")
		}
		count++
	}
	fmt.Println(count)
}

func main() {
	if len(os.Args) == 1 {
		serve()
	} else {
		ask(os.Args[1], must(strconv.ParseFloat(os.Args[2], 64)), must(strconv.ParseFloat(os.Args[3], 64)))
	}
}
