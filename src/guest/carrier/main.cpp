// Copies folders from one guest to another over the simulated network, as a program inside both. So a copy is made of
// guests' ordinary state, which checkpoints and replays already hold. See journal/handing-volumes-on.md.
//
//   simclock-carrier give FOLDER...
//   simclock-carrier take [ADDRESS FOLDER OWN_FOLDER]...

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>
#include <vector>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "guest/carrier/tree_stream.h"

namespace simclock::carrier {
namespace {

using Words = std::vector<std::string>;

constexpr uint16_t kPort = 941;

void or_exit(const auto& work) try { work(); } catch (const std::exception& error) {
  std::ignore = fprintf(stderr, "simclock-carrier: %s\n", error.what());
  _exit(1);
}

void set_option(const FileDescriptor& socket, int level, int option, int value) {
  check_call(setsockopt(socket.get(), level, option, &value, sizeof value), "set a socket's option");
}

// Only probes tell a receiver that its peer has lost power.
FileDescriptor new_socket() {
  FileDescriptor made(check_call(socket(AF_INET, SOCK_STREAM, 0), "make a socket"));
  set_option(made, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(made, SOL_SOCKET, SO_KEEPALIVE, 1);
  for (const int option : {TCP_KEEPIDLE, TCP_KEEPINTVL, TCP_NODELAY}) {
    set_option(made, IPPROTO_TCP, option, 1);
  }
  return made;
}

void answer(const FileDescriptor& taker, const Words& folders) try {
  if (const std::string folder = Stream(taker.get(), "r").read_text(); std::ranges::count(folders, folder) > 0) {
    Stream out(taker.get(), "w");
    send_tree(folder, out);
  }
} catch (const ConnectionLost&) {  // It will ask again.
}

[[noreturn]] void give(const Words& folders) {
  const FileDescriptor listener = new_socket();
  const sockaddr_in any{AF_INET, htons(kPort)};
  check_call(bind(listener.get(), reinterpret_cast<const sockaddr*>(&any), sizeof any), "bind");
  check_call(listen(listener.get(), SOMAXCONN), "listen");
  for (;;) {
    FileDescriptor next(check_call(accept(listener.get(), nullptr, nullptr), "accept"));
    std::thread([&folders, taker = std::move(next)] { or_exit([&] { answer(taker, folders); }); }).detach();
  }
}

bool has_taken(const std::string& address, const std::string& from, const std::string& to) try {
  const FileDescriptor giver = new_socket();
  const sockaddr_in place{AF_INET, htons(kPort), {inet_addr(address.c_str())}};
  if (connect(giver.get(), reinterpret_cast<const sockaddr*>(&place), sizeof place) != 0) {
    return false;
  }
  Stream out(giver.get(), "w");
  out.write_text(from);
  out.flush();
  Stream in(giver.get(), "r");
  receive_tree(in, to);
  return true;
} catch (const ConnectionLost&) {
  return false;
}

void take(const Words& words) {
  for (size_t next = 0; next + 3 <= words.size(); next += 3) {
    while (!has_taken(words[next], words[next + 1], words[next + 2])) {
      std::this_thread::sleep_for(100ms);
    }
  }
  // The guest's programs must find the copy again after a power loss.
  check_call(syncfs(FileDescriptor::open(words.back(), 0).get()), "sync " + words.back());
}

}  // namespace
}  // namespace simclock::carrier

int main(int count, char** given) {
  using namespace simclock::carrier;
  std::ignore = signal(SIGPIPE, SIG_IGN);
  or_exit([&] {
    const std::string_view verb = count > 2 ? given[1] : "";
    if (verb != "give" && verb != "take") {
      throw std::runtime_error("simclock runs this inside guests, for a mount with `copy`");
    }
    const Words words(given + 2, given + count);
    verb == "give" ? give(words) : take(words);
  });
}
