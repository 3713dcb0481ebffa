#pragma once

// The parts of /etc and /run that every guest has, VMs included.

#include <array>
#include <string>
#include <string_view>

namespace simclock::kernel {

std::string passwd_text();
std::string group_text();
std::string localtime_text();

// What Debian makes in /run at boot for common servers.
inline constexpr std::array<std::string_view, 8> kRunFolders{"apache2", "haproxy",    "lock",  "memcached",
                                                             "mysqld",  "postgresql", "redis", "sshd"};

}  // namespace simclock::kernel
