// Preloaded into an agent, to make its peers seem far away, so that it treats them as hosts on a real network.
#include <dlfcn.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <stddef.h>
#include <sys/socket.h>

enum { kAddedMicroseconds = 400 };

int getsockopt(int socket, int level, int name, void* restrict value, socklen_t* restrict size) {
  int (*real)(int, int, int, void*, socklen_t*) = NULL;
  *(void**)&real = dlsym(RTLD_NEXT, "getsockopt");
  const int result = real(socket, level, name, value, size);
  if (result == 0 && level == IPPROTO_TCP && name == TCP_INFO && *size > offsetof(struct tcp_info, tcpi_min_rtt)) {
    ((struct tcp_info*)value)->tcpi_min_rtt += kAddedMicroseconds;
  }
  return result;
}
