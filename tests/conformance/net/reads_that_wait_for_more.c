// SO_RCVLOWAT and SO_TIMESTAMP on a TCP read, TCP_DEFER_ACCEPT, and a shutdown with no connection.
#include <netinet/tcp.h>

#include "readiness.h"
#include "sockets.h"

int main(void) {
  const int listener = new_listener(INADDR_LOOPBACK, 1);
  set_option(listener, SOL_TCP, TCP_DEFER_ACCEPT, 30);
  set_option(listener, SOL_SOCKET, SO_TIMESTAMP, 1);
  const int client = new_connected(SOCK_STREAM, INADDR_LOOPBACK, port_of(listener));
  CHECK_EQ(poll_one(listener, POLLIN, 50), 0);
  put(client, "ab");
  const int server = accept(listener, NULL, NULL);
  set_option(server, SOL_SOCKET, SO_RCVLOWAT, 4);
  const pid_t writer = fork();
  if (writer == 0) {
    sleep_ms(50);
    put(client, "cdef");  // Linux wakes a reader only for that many bytes that it has yet to take.
    _exit(0);
  }
  struct Message message;
  CHECK_EQ(receive_message(server, &message, 0), 6);
  CHECK(!in_guest() || ((struct timeval*)control_in(&message, SOL_SOCKET, SCM_TIMESTAMP))->tv_sec == time(NULL));
  CHECK_EQ(wait_for(writer), 0);

  const int idle = socket(AF_INET, SOCK_STREAM, 0);
  CHECK_ERRNO(shutdown(idle, SHUT_RD), ENOTCONN);
  expect(idle, "");
}
