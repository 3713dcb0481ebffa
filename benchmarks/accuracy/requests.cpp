#include "requests.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>

#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <functional>
#include <span>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/random.h"

namespace simclock::benchmark {
namespace {

using namespace std::string_literals;

struct Server {
  std::shared_ptr<addrinfo> address;

  Server(const std::string& host, const std::string& port) {
    const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
    addrinfo* found = nullptr;
    if (getaddrinfo(host.c_str(), port.c_str(), &hints, &found) != 0) {
      throw std::runtime_error("no such host: " + host);
    }
    address.reset(found, freeaddrinfo);
  }

  [[nodiscard]] FileDescriptor connect() const {
    FileDescriptor connection(check_call(::socket(AF_INET, SOCK_STREAM, 0), "making a socket"));
    const int on = 1;
    setsockopt(connection.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    check_call(::connect(connection.get(), address->ai_addr, address->ai_addrlen), "connecting");
    return connection;
  }
};

struct Protocol {
  std::string greeting;
  std::function<std::vector<std::string>()> messages;  // Of one request. Each waits for the reply to the last.
  std::function<bool(std::string_view)> is_whole;
  std::function<bool(std::string_view)> is_success;
};

class Conversation final : public Requester {
 public:
  Conversation(const Server& server, Protocol protocol) : socket_(server.connect()), protocol_(std::move(protocol)) {
    if (!protocol_.greeting.empty()) {
      socket_.write_all(as_view(protocol_.greeting));
      while (!receive()) {
      }
    }
  }

  void begin() override {
    messages_ = protocol_.messages();
    sent_ = 0;
    send_next();
  }

  bool advance() override {
    if (!receive()) {
      return false;
    }
    if (!protocol_.is_success(reply_)) {
      throw std::runtime_error("the server answered: " + boost::replace_all_copy(reply_.substr(0, 200), "\0"s, " "));
    }
    return !send_next();
  }

  [[nodiscard]] int socket() const override { return socket_.get(); }

 private:
  bool send_next() {
    reply_.clear();
    if (sent_ == messages_.size()) {
      return false;
    }
    socket_.write_all(as_view(messages_[sent_++]));
    return true;
  }

  bool receive() {
    std::array<char, 1 << 16> bytes;
    const ssize_t size = check_call(recv(socket_.get(), bytes.data(), bytes.size(), 0), "receiving");
    if (size == 0) {
      throw std::runtime_error("the server hung up");
    }
    return protocol_.is_whole(reply_.append(bytes.data(), size));
  }

  FileDescriptor socket_;
  Protocol protocol_;
  std::vector<std::string> messages_;
  size_t sent_ = 0;
  std::string reply_;
};

class TlsConnection final : public Requester {
 public:
  explicit TlsConnection(Server server) : server_(std::move(server)) {}

  void begin() override {
    static SSL_CTX* const context = SSL_CTX_new(TLS_client_method());
    socket_ = server_.connect();
    fcntl(socket_.get(), F_SETFL, O_NONBLOCK);
    session_.reset(SSL_new(context), SSL_free);
    SSL_set_fd(session_.get(), socket_.get());
    SSL_set_connect_state(session_.get());
    asked_ = false;
    advance();
  }

  bool advance() override {
    constexpr std::string_view kPing = "PING\r\n";
    std::array<char, 16> reply{};
    asked_ = asked_ || succeeded(SSL_write(session_.get(), kPing.data(), kPing.size()));
    if (!asked_ || !succeeded(SSL_read(session_.get(), reply.data(), reply.size()))) {
      return false;
    }
    SSL_shutdown(session_.get());
    socket_ = {};
    return true;
  }

  [[nodiscard]] int socket() const override { return socket_.get(); }

 private:
  bool succeeded(int result) {
    if (result <= 0 && SSL_get_error(session_.get(), result) != SSL_ERROR_WANT_READ) {
      throw std::runtime_error("TLS failed");
    }
    return result > 0;
  }

  Server server_;
  FileDescriptor socket_;
  std::shared_ptr<SSL> session_;
  bool asked_ = false;
};

auto always(const std::string& message) {
  return [message] { return std::vector{message}; };
}

std::string big_endian(uint32_t number) {
  number = htonl(number);
  return std::string(as_text(bytes_of(number)));
}

Protocol redis(size_t reply_bytes, std::span<const std::string> command) {
  std::string message = fmt::format("*{}\r\n", command.size());
  for (const std::string& word : command) {
    message += fmt::format("${}\r\n{}\r\n", word.size(), word);
  }
  return {.messages = always(message),
          .is_whole = [=](std::string_view reply) { return reply.size() >= reply_bytes || reply[0] == '-'; },
          .is_success = [=](std::string_view reply) { return reply.size() == reply_bytes; }};
}

Protocol http(const std::string& path, const std::string& body) {
  return {.messages = always(fmt::format("POST {} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n{}", path,
                                         body.size(), body)),
          .is_whole = [](std::string_view reply) { return reply.ends_with("}") || reply.ends_with("\r\n0\r\n\r\n"); },
          .is_success = [](std::string_view reply) { return reply.starts_with("HTTP/1.1 200"); }};
}

Protocol postgresql(const std::vector<std::string>& statements) {
  const auto framed = [](const std::string& body) { return big_endian(body.size() + 4) + body; };
  const auto messages = [=] {
    static Random random(1, "statements");
    const std::string number = std::to_string(random.below(100'000));
    std::vector<std::string> queries;
    queries.reserve(statements.size());
    for (const std::string& statement : statements) {
      queries.push_back("Q" + framed(boost::replace_all_copy(statement, "#", number) + '\0'));
    }
    return queries;
  };
  return {.greeting = framed(big_endian(3 << 16) + "user\0postgres\0\0"s),
          .messages = messages,
          .is_whole = [](std::string_view reply) { return reply.substr(0, reply.size() - 1).ends_with("Z\0\0\0\5"s); },
          .is_success = [](std::string_view reply) { return reply[0] != 'E'; }};
}

Protocol zookeeper(bool sets) {
  constexpr uint32_t kGetData = 4, kSetData = 5, kSessionMilliseconds = 30'000;
  constexpr size_t kErrorOffset = 16;
  const auto framed = [](const std::string& body) { return big_endian(body.size()) + body; };
  const std::string operation =
      sets ? big_endian(kSetData) + framed("/") + framed(std::string(100, 'x')) + big_endian(-1)
           : big_endian(kGetData) + framed("/") + '\0';
  return {.greeting = framed(std::string(12, '\0') + big_endian(kSessionMilliseconds) + std::string(8, '\0') +
                             framed(std::string(16, '\0'))),
          .messages = always(framed(big_endian(1) + operation)),
          .is_whole = [](std::string_view reply) { return reply.starts_with(big_endian(reply.size() - 4)); },
          .is_success = [](std::string_view reply) { return reply.substr(kErrorOffset, 4) == big_endian(0); }};
}

}  // namespace

std::unique_ptr<Requester> make_requester(const std::string& host, const std::string& port,
                                          const std::vector<std::string>& words) {
  const Server server(host, port);
  const std::string& name = words.at(0);
  if (name == "tls") {
    return std::make_unique<TlsConnection>(server);
  }
  if (name == "redis") {
    return std::make_unique<Conversation>(server, redis(std::stoul(words.at(1)), std::span(words).subspan(2)));
  }
  if (name == "http") {
    return std::make_unique<Conversation>(server, http(words.at(1), words.at(2)));
  }
  if (name == "postgresql") {
    return std::make_unique<Conversation>(server, postgresql({words.begin() + 1, words.end()}));
  }
  if (name == "zookeeper") {
    return std::make_unique<Conversation>(server, zookeeper(words.at(1) == "set"));
  }
  throw std::runtime_error("no such protocol: " + name);
}

}  // namespace simclock::benchmark
