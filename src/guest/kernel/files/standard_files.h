#pragma once

// The parts of /etc and /run that every guest has, VMs included.

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "scenario/scenario.h"

namespace simclock::kernel {

// With the names that the guest knows with no name server.
std::string hosts_text(const scenario::Guest& guest);
std::string passwd_text();
std::string shadow_text();
std::string group_text();
std::string localtime_text();

// Who has a path of the host's: root, or a server's account for its own folders, such as /var/lib/postgresql.
uint32_t usual_owner(std::string_view path);

// Of /etc, those that a guest has in place of its image's, as in a container.
inline constexpr auto kOwnFilesOverImage =
    std::to_array<std::string_view>({"hostname", "hosts", "mtab", "resolv.conf"});

// What Debian makes in /run at boot for common servers.
inline constexpr auto kRunFolders = std::to_array<std::string_view>(
    {"apache2", "ceph", "dbus", "gluster", "haproxy", "lighttpd", "lock", "memcached", "mosquitto", "mysqld", "named",
     "php", "postgresql", "rabbitmq", "redis", "squid", "sshd", "tarantool", "xrootd"});

}  // namespace simclock::kernel
