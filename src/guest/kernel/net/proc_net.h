#pragma once

// The files of /proc/net, in Linux's formats.

#include <string>

namespace simclock::kernel {

struct Subject;

std::string proc_net_dev(const Subject& about);
std::string proc_net_icmp(const Subject& about);
std::string proc_net_netstat(const Subject& about);
std::string proc_net_raw(const Subject& about);
std::string proc_net_raw6(const Subject& about);
std::string proc_net_sockstat(const Subject& about);
std::string proc_net_sockstat6(const Subject& about);
std::string proc_net_route(const Subject& about);
std::string proc_net_snmp(const Subject& about);
std::string proc_net_tcp(const Subject& about);
std::string proc_net_tcp6(const Subject& about);
std::string proc_net_udp(const Subject& about);
std::string proc_net_udp6(const Subject& about);
std::string proc_net_unix(const Subject& about);

}  // namespace simclock::kernel
