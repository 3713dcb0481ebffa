// /proc/net counts what TCP and UDP do. Other programs on a real machine may add to the counts.
#include "files.h"
#include "readiness.h"
#include "sockets.h"

static long counter(const char* heading, const char* name) {
  char* names = strstr(text_of("/proc/net/snmp"), heading);
  char* values = strchr(names, '\n') + 1;
  for (const char* wanted = strstr(names, name); names < wanted; names = strchr(names, ' ') + 1) {
    values = strchr(values, ' ') + 1;
  }
  return strtol(values, NULL, 10);
}

int main(void) {
  const long opens = counter("Tcp:", "ActiveOpens");
  const long failures = counter("Tcp:", "AttemptFails");
  const long resets = counter("Tcp:", "OutRsts");
  const int closed = new_bound(SOCK_STREAM, INADDR_LOOPBACK);
  CHECK_ERRNO(connect_to(socket(AF_INET, SOCK_STREAM, 0), INADDR_LOOPBACK, port_of(closed)), ECONNREFUSED);
  CHECK(counter("Tcp:", "ActiveOpens") > opens);
  CHECK(counter("Tcp:", "AttemptFails") > failures);
  CHECK(counter("Tcp:", "OutRsts") > resets);

  const long received = counter("Udp:", "InDatagrams");
  const int fd = new_bound(SOCK_DGRAM, INADDR_LOOPBACK);
  put(new_connected(SOCK_DGRAM, INADDR_LOOPBACK, port_of(fd)), "x");
  expect(fd, "x");
  CHECK(counter("Udp:", "InDatagrams") > received);

  CHECK(strstr(text_of("/proc/net/netstat"), " ListenOverflows ") != NULL);
  CHECK(strstr(text_of("/proc/net/sockstat"), "\nTCP: inuse ") != NULL);
  CHECK(strstr(text_of("/proc/net/raw"), "local_address") != NULL);
}
