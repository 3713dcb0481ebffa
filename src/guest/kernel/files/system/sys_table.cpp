// The files of /sys.

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/files/system/tables.h"
#include "guest/kernel/files/system/text.h"
#include "guest/kernel/net/ip/interfaces.h"
#include "guest/kernel/net/ip/ip_layer.h"
#include "guest/kernel/net/network_stack.h"

namespace simclock::kernel {
namespace {

std::string link_speed(const Subject& about) {
  return format("%lu\n", about.kernel.spec().access.bandwidth.bits_per_second / 1'000'000);
}

std::string hardware_address(const Subject& about) {
  const auto bytes = interfaces_of(about.kernel.spec().address).back().hardware_address;
  return format("%02x:%02x:%02x:%02x:%02x:%02x\n", bytes[0], bytes[1], bytes[2], bytes[3], bytes[4], bytes[5]);
}

template <Traffic IpLayer::*kDirection, uint64_t Traffic::*kUnit>
std::string counter(const Subject& about) {
  return format("%lu\n", about.kernel.network().ip().*kDirection.*kUnit);
}

constexpr TableEntry kTable[] = {
    {"class/net/eth0/address", hardware_address},
    {"class/net/eth0/ifindex", "2\n"},
    {"class/net/eth0/mtu", "1500\n"},
    {"class/net/eth0/operstate", "up\n"},
    {"class/net/eth0/speed", link_speed},
    {"class/net/eth0/statistics/rx_bytes", counter<&IpLayer::received, &Traffic::bytes>},
    {"class/net/eth0/statistics/rx_packets", counter<&IpLayer::received, &Traffic::packets>},
    {"class/net/eth0/statistics/tx_bytes", counter<&IpLayer::sent, &Traffic::bytes>},
    {"class/net/eth0/statistics/tx_packets", counter<&IpLayer::sent, &Traffic::packets>},
    {"class/net/lo/address", "00:00:00:00:00:00\n"},
    {"class/net/lo/ifindex", "1\n"},
    {"class/net/lo/mtu", "65536\n"},
    {"class/net/lo/operstate", "unknown\n"},
    {"class/net/lo/statistics/rx_bytes", counter<&IpLayer::looped, &Traffic::bytes>},
    {"class/net/lo/statistics/rx_packets", counter<&IpLayer::looped, &Traffic::packets>},
    {"class/net/lo/statistics/tx_bytes", counter<&IpLayer::looped, &Traffic::bytes>},
    {"class/net/lo/statistics/tx_packets", counter<&IpLayer::looped, &Traffic::packets>},
    {"devices/system/clocksource/clocksource0/available_clocksource", "tsc\n"},
    {"devices/system/clocksource/clocksource0/current_clocksource", "tsc\n"},
    {"devices/system/cpu/cpu0/topology/core_id", "0\n"},
    {"devices/system/cpu/cpu0/topology/core_siblings", "1\n"},
    {"devices/system/cpu/cpu0/topology/core_siblings_list", "0\n"},
    {"devices/system/cpu/cpu0/topology/physical_package_id", "0\n"},
    {"devices/system/cpu/cpu0/topology/thread_siblings", "1\n"},
    {"devices/system/cpu/cpu0/topology/thread_siblings_list", "0\n"},
    {"devices/system/cpu/kernel_max", "0\n"},
    {"devices/system/cpu/online", "0\n"},
    {"devices/system/cpu/possible", "0\n"},
    {"devices/system/cpu/present", "0\n"},
    {"fs/cgroup", "", TableEntry::Kind::kFolder},
    {"kernel/mm/transparent_hugepage/enabled", "always madvise [never]\n"},
    {"kernel/mm/transparent_hugepage/hpage_pmd_size", "2097152\n"},
};

}  // namespace

Table sys_table() { return kTable; }

}  // namespace simclock::kernel
