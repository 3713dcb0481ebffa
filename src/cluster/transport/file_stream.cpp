#include "cluster/transport/file_stream.h"

namespace simclock::cluster {

void send_file(Channel& channel, const std::function<void(const OnData&)>& source, const Patience& patience) {
  Bytes message;
  source([&](uint64_t offset, ByteView bytes) {
    if (!is_all_zeros(bytes)) {
      message.clear();
      append(message, bytes_of(offset));
      append(message, bytes);
      channel.send_and_wait(message, patience);
    }
  });
  channel.send_and_wait({}, patience);
}

void receive_file(Channel& channel, const OnData& on_data, const Patience& patience) {
  for (ByteView message; (message = channel.await_message(patience)).size() >= sizeof(uint64_t);) {
    on_data(load<uint64_t>(message.data()), message.subspan(sizeof(uint64_t)));
  }
}

}  // namespace simclock::cluster
