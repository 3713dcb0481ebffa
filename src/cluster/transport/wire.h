#pragma once

#include <string>

#include "cluster/transport/channel.h"

namespace simclock::cluster {

// For the messages of greeting.h, Order and Notice.
template <class Message>
std::string to_wire(const Message& message);

// Throws NetworkError if the bytes are no such message.
template <class Message>
Message from_wire(ByteView bytes);

template <class Message>
void say(Channel& channel, const Message& message, const Patience& patience) {
  channel.send_and_wait(as_view(to_wire(message)), patience);
}

template <class Message>
Message hear(Channel& channel, const Patience& patience) {
  return from_wire<Message>(channel.await_message(patience));
}

}  // namespace simclock::cluster
