#pragma once

#include <functional>
#include <memory>

#include "cluster/transport/channel.h"
#include "cluster/transport/greeting.h"

namespace simclock::cluster {

// Accepts connections, and takes all of them through their handshakes and greetings on the calling thread.
// `on_greeted` must not wait. If it throws, only that connection ends.
[[noreturn]] void keep_the_door(const FileDescriptor& listener, const Key& key,
                                const std::function<void(std::unique_ptr<Channel>, Greeting)>& on_greeted);

}  // namespace simclock::cluster
