#include "guest/kernel/net/inet/icmp_error.h"

#include <netinet/ip_icmp.h>

namespace simclock::kernel {

Errno IcmpProblem::meaning() const {
  if (type != ICMP_DEST_UNREACH) {
    return {type == ICMP_PARAMETERPROB ? EPROTO : EHOSTUNREACH};
  }
  switch (code) {
    case ICMP_NET_UNREACH:
      return {ENETUNREACH};
    case ICMP_PROT_UNREACH:
      return {ENOPROTOOPT};
    case ICMP_PORT_UNREACH:
      return {ECONNREFUSED};
    case ICMP_FRAG_NEEDED:
      return {EMSGSIZE};
    default:
      return {EHOSTUNREACH};
  }
}

bool IcmpProblem::is_about_size() const { return type == ICMP_DEST_UNREACH && code == ICMP_FRAG_NEEDED; }

bool IcmpProblem::is_hard() const { return type == ICMP_DEST_UNREACH && code > ICMP_HOST_UNREACH; }

}  // namespace simclock::kernel
