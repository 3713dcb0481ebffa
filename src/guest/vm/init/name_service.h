#pragma once

#include <netinet/in.h>

#include <map>
#include <memory>
#include <variant>
#include <vector>

#include "base/file_descriptor.h"
#include "guest/vm/init/protocol.h"

namespace simclock::vm {

// The name server of a VM whose names may fail or change. Any other has them all in /etc/hosts. A query raises SIGIO.
class NameService {
 public:
  explicit NameService(const ServedNames& names);

  void obey(const Order& order);
  // Takes the queries that have come, and sends the answers that are due. Returns when the next is.
  Instant serve(Instant now);

 private:
  struct Stream {
    FileDescriptor socket;
    Bytes input, output;
    bool has_ended = false;
  };
  struct Answer {
    std::variant<sockaddr_in, std::shared_ptr<Stream>> to;
    Bytes message;
  };

  std::optional<Bytes> answer(ByteView query, bool is_by_tcp);
  void read_datagrams(Instant due);
  void read_streams(Instant due);
  void write_streams();

  guest::NameBook book_;
  GuestId own_;
  kernel::NameServer server_;
  uint64_t fault_seed_;
  FileDescriptor socket_;
  FileDescriptor listener_;
  std::vector<std::shared_ptr<Stream>> streams_;
  std::multimap<Instant, Answer> answers_;
};

}  // namespace simclock::vm
