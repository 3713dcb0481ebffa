#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/route.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/file_descriptor.h"
#include "guest/kernel/net/ip/interfaces.h"
#include "guest/vm/init/init.h"

namespace simclock::vm {
namespace {

void set_sysctl(const std::string& name, const std::string& value) {
  std::string path = name;
  std::ranges::replace(path, '.', '/');
  const std::string doing = "set sysctl " + name + " to '" + value + "'";
  const FileDescriptor file(check_call(open(("/proc/sys/" + path).c_str(), O_WRONLY | O_CLOEXEC), doing));
  check_call(write(file.get(), value.data(), value.size()), doing);
}

// What process guests have, where Linux's own value differs or depends on the size of its memory.
std::map<std::string, std::string> default_sysctls(const scenario::Guest& guest) {
  constexpr std::array kCongestionNames = {"cubic", "reno", "dctcp"};
  return {{"kernel.hostname", guest.host_name()},
          {"fs.file-max", "2097152"},
          {"net.core.rmem_max", "4194304"},
          {"net.core.wmem_max", "4194304"},
          {"net.ipv4.ip_unprivileged_port_start", "0"},
          {"net.ipv4.ping_group_range", "0 65535"},
          {"net.ipv4.tcp_allowed_congestion_control", "cubic reno dctcp bbr"},
          {"net.ipv4.tcp_congestion_control", kCongestionNames.at(static_cast<size_t>(guest.congestion))},
          {"net.ipv4.tcp_max_syn_backlog", "4096"},
          {"net.ipv4.tcp_rmem", "4096 131072 6291456"},
          {"net.ipv4.tcp_wmem", "4096 16384 4194304"},
          {"net.ipv6.conf.eth0.disable_ipv6", "1"},
          // It holds back 4 MiB just as memory runs out, so that one death is not enough. It serves only huge pages.
          {"vm.watermark_boost_factor", "0"}};
}

void bring_up(std::string_view name, Ipv4Address address) {
  const FileDescriptor socket(check_call(::socket(AF_INET, SOCK_DGRAM, 0), "open a socket"));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  for (const auto& [setting, value] : {std::pair{SIOCSIFADDR, address.value}, {SIOCSIFNETMASK, kernel::kNetmask}}) {
    const sockaddr_in given{.sin_family = AF_INET, .sin_addr = {htonl(value)}};
    std::memcpy(&request.ifr_addr, &given, sizeof given);
    check_call(ioctl(socket.get(), setting, &request), "set an address");
  }
  check_call(ioctl(socket.get(), SIOCGIFFLAGS, &request), "read an interface's flags");
  request.ifr_flags |= IFF_UP;
  check_call(ioctl(socket.get(), SIOCSIFFLAGS, &request), "bring an interface up");
}

// Behind a full uplink, senders take turns and nothing is dropped, as in a process guest. In Linux's default FIFO, a
// request would wait for 128 KB of each bulk flow as well.
void let_flows_take_turns(const char* device) {
  constexpr uint32_t kNeverUs = 1'000'000'000;  // CoDel drops what has waited for this long.
  struct Setting {
    rtattr header;
    uint32_t value;
  };
  struct Request {
    nlmsghdr header;
    tcmsg queue;
    rtattr kind_header;
    std::array<char, 12> kind;
    rtattr settings_header;
    Setting target;
  };
  const Request request{{.nlmsg_len = sizeof request,
                         .nlmsg_type = RTM_NEWQDISC,
                         .nlmsg_flags = NLM_F_REQUEST | NLM_F_CREATE | NLM_F_ACK},
                        {.tcm_ifindex = static_cast<int>(if_nametoindex(device)), .tcm_parent = TC_H_ROOT},
                        {RTA_LENGTH(sizeof request.kind), TCA_KIND},
                        {"fq_codel"},
                        {RTA_LENGTH(sizeof request.target), TCA_OPTIONS},
                        {{sizeof request.target, TCA_FQ_CODEL_TARGET}, kNeverUs}};
  const FileDescriptor socket(check_call(::socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE), "open a socket"));
  socket.write_all(bytes_of(request));
  struct {
    nlmsghdr header;
    nlmsgerr outcome;
  } answer{};
  check_call(read(socket.get(), &answer, sizeof answer), "read netlink's answer");
  errno = -answer.outcome.error;
  check_call(answer.outcome.error, "set the queueing discipline");
}

// Programs connect a UDP socket to any outside address to learn their own.
void add_default_route(std::string device) {
  const FileDescriptor socket(check_call(::socket(AF_INET, SOCK_DGRAM, 0), "open a socket"));
  rtentry route{.rt_dst = {AF_INET}, .rt_genmask = {AF_INET}, .rt_flags = RTF_UP, .rt_dev = device.data()};
  check_call(ioctl(socket.get(), SIOCADDRT, &route), "add the default route");
}

}  // namespace

void set_up_network(const scenario::Guest& guest) {
  for (const auto& settings : {default_sysctls(guest), guest.sysctl}) {
    for (const auto& [name, value] : settings) {
      set_sysctl(name, value);
    }
  }
  bring_up("lo", {INADDR_LOOPBACK});
  if (!guest.sysctl.contains("net.core.default_qdisc")) {
    let_flows_take_turns("eth0");
  }
  bring_up("eth0", guest.address);
  add_default_route("eth0");
}

}  // namespace simclock::vm
