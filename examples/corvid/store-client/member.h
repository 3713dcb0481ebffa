#pragma once

#include <nghttp2/nghttp2.h>

#include <cstdint>
#include <functional>
#include <list>
#include <string>
#include <string_view>

namespace corvid {

// A gRPC connection to one etcd member, with any number of calls under way. A failed call throws.
class Member {
 public:
  struct Answer {
    int64_t revision = 0;    // The group's, as the call took effect.
    std::string_view value;  // Of a get. Empty if there is no such key.
  };
  using Answered = std::function<void(const Answer&)>;

  // Takes a connected, non-blocking socket.
  Member(int socket, std::string address);
  Member(const Member&) = delete;
  ~Member();

  // A get is linearizable, and a put is synced on a majority, as etcd's are by default.
  void get(const std::string& key, Answered answered);
  void put(const std::string& key, const std::string& value, Answered answered);

  // For whenever the socket has become readable or writable.
  void exchange();
  [[nodiscard]] int socket() const { return socket_; }

 private:
  struct Call {
    std::string unsent;
    std::string received;
    std::string status;
    std::string message;
    Answered answered;
    std::list<Call>::iterator place;
  };

  static nghttp2_session_callbacks* callbacks();
  void call(std::string_view path, const std::string& request, Answered answered);
  void flush();
  void finish(const Call& call) const;

  int socket_;
  std::string address_;
  nghttp2_session* session_ = nullptr;
  std::string unsent_;
  std::list<Call> open_;
  std::list<Call> closed_;  // Answered later, since no exception may pass through the library.
};

}  // namespace corvid
