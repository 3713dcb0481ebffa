#include "gateway.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <system_error>

#include "common/dial.h"

namespace corvid {
namespace {

// With HTTP/1.0 a response is all that comes before the connection closes.
std::string exchange(int socket, const std::string& request, Time deadline) {
  if (send(socket, request.data(), request.size(), MSG_NOSIGNAL) != std::ssize(request)) {
    return "";
  }
  std::string response;
  std::array<char, 4096> block{};
  while (wait_for(socket, POLLIN, deadline)) {
    const ssize_t got = read(socket, block.data(), block.size());
    if (got <= 0) {
      return response;
    }
    response.append(block.data(), got);
  }
  return "";
}

}  // namespace

std::optional<Json> call_etcd(const std::string& member, const std::string& path, const Json& request,
                              Duration timeout) try {
  const Time deadline = Clock::now() + timeout;
  const std::string body = request.dump();
  const int socket = dial({member}, deadline).front();
  const std::string response = exchange(
      socket, "POST " + path + " HTTP/1.0\r\nContent-Length: " + std::to_string(body.size()) + "\r\n\r\n" + body,
      deadline);
  close(socket);
  const size_t header_end = response.find("\r\n\r\n");
  if (!response.starts_with("HTTP/1.0 200") || header_end == std::string::npos) {
    return std::nullopt;
  }
  const Json reply = Json::parse(response.substr(header_end), nullptr, false);
  return reply.is_object() && !reply.contains("error") ? std::optional(reply) : std::nullopt;
} catch (const std::system_error&) {
  return std::nullopt;
}

}  // namespace corvid
