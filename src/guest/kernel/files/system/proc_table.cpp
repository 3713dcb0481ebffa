// The files of /proc that tell of the whole guest.

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/system/core_text.h"
#include "guest/kernel/files/system/storage_text.h"
#include "guest/kernel/files/system/tables.h"
#include "guest/kernel/files/system/text.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/kernel/net/proc_net.h"
#include "guest/kernel/sysv/proc_sysvipc.h"
#include "guest/machine/layout.h"

namespace simclock::kernel {
namespace {

using Kind = TableEntry::Kind;

std::string uuid_from(Random& random) {
  const uint64_t high = random.next();
  const uint64_t low = random.next();
  return format("%08lx-%04lx-4%03lx-%04lx-%012lx\n", high >> 32, high >> 16 & 0xffff, high & 0xfff, low >> 50 | 0x8000,
                low & 0xffffffffffff);
}

std::string fresh_uuid(const Subject& about) { return uuid_from(about.kernel.random()); }

std::string boot_id(const Subject& about) {
  const uint32_t boots = about.kernel.files().volume().drive(0).disk().power_losses();
  Random random = identity_stream(about.kernel, "boot" + std::to_string(boots));
  return uuid_from(random);
}

std::string congestion_control(const Subject& about) {
  constexpr std::array kNames{"cubic\n", "reno\n", "dctcp\n"};
  return kNames.at(static_cast<size_t>(about.kernel.spec().congestion));
}

std::string version(const Subject&) { return format("Linux version %s %s\n", kKernelRelease, kKernelVersion); }
std::string release_line(const Subject&) { return format("%s\n", kKernelRelease); }
std::string version_line(const Subject&) { return format("%s\n", kKernelVersion); }
std::string most_mappings(const Subject&) { return format("%zu\n", machine::kMaxRegions); }
std::string hostname(const Subject& about) { return about.kernel.hostname + "\n"; }
std::string self(const Subject& about) { return std::to_string(about.process.pid); }
std::string thread_self(const Subject& about) {
  return format("%d/task/%d", about.process.pid, about.kernel.scheduler().current().tid());
}

constexpr TableEntry kTable[] = {
    {"cgroups",
     "#subsys_name\thierarchy\tnum_"
     "cgroups\tenabled\ncpuset\t0\t1\t1\ncpu\t0\t1\t1\ncpuacct\t0\t1\t1\nblkio\t0\t1\t1\nmemory\t0\t1\t1\npids\t0\t1\t1"
     "\n"},
    {"cmdline", "root=/dev/vda\n"},
    {"cpuinfo", proc_cpuinfo},
    {"diskstats", proc_diskstats},
    {"filesystems", "nodev\tsysfs\nnodev\ttmpfs\nnodev\tproc\nnodev\tdevtmpfs\n\text4\n"},
    {"loadavg", proc_loadavg},
    {"meminfo", proc_meminfo},
    {"mounts", "self/mounts", Kind::kLink},
    {"net/arp", "IP address       HW type     Flags       HW address            Mask     Device\n"},
    {"net/dev", proc_net_dev},
    {"net/icmp", proc_net_icmp},
    {"net/if_inet6", "00000000000000000000000000000001 01 80 10 80       lo\n"},
    {"net/ipv6_route", ""},
    {"net/netlink", "sk               Eth Pid        Groups   Rmem     Wmem     Dump  Locks    Drops    Inode\n"},
    {"net/netstat", proc_net_netstat},
    {"net/packet", "sk               RefCnt Type Proto  Iface R Rmem   User   Inode\n"},
    {"net/protocols",
     "protocol  size sockets  memory press maxhdr  slab module     cl co di ac io in de sh ss gs se re sp bi br ha uh "
     "gp em\n"},
    {"net/psched", "000003e8 00000040 000f4240 3b9aca00\n"},
    {"net/ptype", "Type Device      Function\n0800          ip_rcv\n"},
    {"net/raw", proc_net_raw},
    {"net/raw6", proc_net_raw6},
    {"net/route", proc_net_route},
    {"net/snmp", proc_net_snmp},
    {"net/sockstat", proc_net_sockstat},
    {"net/sockstat6", proc_net_sockstat6},
    {"net/tcp", proc_net_tcp},
    {"net/tcp6", proc_net_tcp6},
    {"net/udp", proc_net_udp},
    {"net/udp6", proc_net_udp6},
    {"net/unix", proc_net_unix},
    {"partitions", proc_partitions},
    {"self", self, Kind::kLink},
    {"stat", proc_stat},
    {"swaps", "Filename\t\t\t\tType\t\tSize\t\tUsed\t\tPriority\n"},
    {"sys/fs/file-max", "9223372036854775807\n"},
    {"sys/fs/inotify/max_queued_events", "16384\n"},
    {"sys/fs/inotify/max_user_instances", "128\n"},
    {"sys/fs/inotify/max_user_watches", "65536\n"},
    {"sys/fs/nr_open", "1048576\n"},
    {"sys/fs/pipe-max-size", "1048576\n"},
    {"sys/fs/pipe-user-pages-soft", "16384\n"},
    {"sys/kernel/cap_last_cap", "40\n"},
    {"sys/kernel/core_pattern", "core\n"},
    {"sys/kernel/domainname", "(none)\n"},
    {"sys/kernel/hostname", hostname},
    {"sys/kernel/msgmax", "8192\n"},
    {"sys/kernel/msgmnb", "16384\n"},
    {"sys/kernel/msgmni", "32000\n"},
    {"sys/kernel/ngroups_max", "65536\n"},
    {"sys/kernel/osrelease", release_line},
    {"sys/kernel/ostype", "Linux\n"},
    {"sys/kernel/overflowgid", "65534\n"},
    {"sys/kernel/overflowuid", "65534\n"},
    {"sys/kernel/pid_max", "4194304\n"},
    {"sys/kernel/tainted", "0\n"},
    {"sys/kernel/random/boot_id", boot_id},
    {"sys/kernel/random/entropy_avail", "256\n"},
    {"sys/kernel/random/poolsize", "256\n"},
    {"sys/kernel/random/uuid", fresh_uuid},
    {"sys/kernel/randomize_va_space", "0\n"},
    {"sys/kernel/sem", "32000\t1024000000\t500\t32000\n"},
    {"sys/kernel/shmall", "18446744073692774399\n"},
    {"sys/kernel/shmmax", "18446744073692774399\n"},
    {"sys/kernel/shmmni", "4096\n"},
    {"sys/kernel/threads-max", "65536\n"},
    {"sys/kernel/version", version_line},
    {"sys/kernel/yama/ptrace_scope", "3\n"},  // No process may read another's memory. Open MPI asks.
    {"sys/net/core/optmem_max", "20480\n"},
    {"sys/net/core/rmem_default", "212992\n"},
    {"sys/net/core/rmem_max", "4194304\n"},
    {"sys/net/core/somaxconn", "4096\n"},
    {"sys/net/core/wmem_default", "212992\n"},
    {"sys/net/core/wmem_max", "4194304\n"},
    {"sys/net/ipv4/ip_default_ttl", "64\n"},
    {"sys/net/ipv4/ip_forward", "0\n"},
    {"sys/net/ipv4/ip_local_port_range", "32768\t60999\n"},
    {"sys/net/ipv4/ip_unprivileged_port_start", "0\n"},
    {"sys/net/ipv4/ping_group_range", "0\t2147483647\n"},
    {"sys/net/ipv4/tcp_available_congestion_control", "reno cubic dctcp\n"},
    {"sys/net/ipv4/tcp_congestion_control", congestion_control},
    {"sys/net/ipv4/tcp_fastopen", "0\n"},
    {"sys/net/ipv4/tcp_fin_timeout", "60\n"},
    {"sys/net/ipv4/tcp_keepalive_intvl", "75\n"},
    {"sys/net/ipv4/tcp_keepalive_probes", "9\n"},
    {"sys/net/ipv4/tcp_keepalive_time", "7200\n"},
    {"sys/net/ipv4/tcp_recovery", "1\n"},
    {"sys/net/ipv4/tcp_rmem", "4096\t131072\t6291456\n"},
    {"sys/net/ipv4/tcp_sack", "1\n"},
    {"sys/net/ipv4/tcp_syn_retries", "6\n"},
    {"sys/net/ipv4/tcp_synack_retries", "5\n"},
    {"sys/net/ipv4/tcp_timestamps", "1\n"},
    {"sys/net/ipv4/tcp_tw_reuse", "2\n"},
    {"sys/net/ipv4/tcp_window_scaling", "1\n"},
    {"sys/net/ipv4/tcp_wmem", "4096\t16384\t4194304\n"},
    {"sys/net/ipv6/bindv6only", "0\n"},
    {"sys/net/ipv6/conf/all/disable_ipv6", "0\n"},
    {"sys/net/ipv6/conf/eth0/disable_ipv6", "1\n"},
    {"sys/net/ipv6/conf/lo/disable_ipv6", "0\n"},
    {"sys/vm/max_map_count", most_mappings},
    {"sys/vm/mmap_min_addr", "65536\n"},
    {"sys/vm/overcommit_memory", "1\n"},
    {"sys/vm/swappiness", "0\n"},
    {"sysvipc/msg", proc_sysvipc_msg},
    {"sysvipc/sem", proc_sysvipc_sem},
    {"sysvipc/shm", proc_sysvipc_shm},
    {"thread-self", thread_self, Kind::kLink},
    {"uptime", proc_uptime},
    {"version", version},
    {"vmstat", proc_vmstat},
};

}  // namespace

Table proc_table() { return kTable; }

}  // namespace simclock::kernel
