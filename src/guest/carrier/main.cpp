// Copies folders from one guest to another over the simulated network, as a program inside both. So a copy is made of
// guests' ordinary state, which checkpoints and replays already hold. See
// journal/decisions/scenario/handing-volumes-on.md.
//
//   simclock-carrier give FOLDER...
//   simclock-carrier take [GUEST ADDRESS FOLDER over|for OWN_FOLDER]...

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <resolv.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <thread>
#include <vector>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "guest/carrier/tree_stream.h"
#include "guest/name_book.h"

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

// An event may have given the guest another address. This asks the guest's own name server directly, since a static
// program cannot follow an image's nsswitch.conf.
in_addr present_address(const std::string& guest, in_addr known) {
  constexpr int kPatienceInMs = 5000;
  const FileDescriptor asker(check_call(socket(AF_INET, SOCK_DGRAM, 0), "make a socket"));
  const sockaddr_in server{AF_INET, htons(NS_DEFAULTPORT), {inet_addr("127.0.0.53")}};
  std::array<uint8_t, NS_PACKETSZ> message{};
  const int asked = res_mkquery(ns_o_query, guest.c_str(), simclock::guest::kClassOfAllGuests, ns_t_a, nullptr, 0,
                                nullptr, message.data(), message.size());
  pollfd answer{asker.get(), POLLIN};
  if (asked > 0 && connect(asker.get(), reinterpret_cast<const sockaddr*>(&server), sizeof server) == 0 &&
      send(asker.get(), message.data(), asked, 0) > 0 && poll(&answer, 1, kPatienceInMs) > 0) {
    // An answer repeats the question, and then ends with the address if there is one.
    if (const ssize_t got = recv(asker.get(), message.data(), message.size(), 0); got > asked) {
      std::memcpy(&known, &message.at(got - sizeof known), sizeof known);
    }
  }
  return known;
}

bool has_taken(in_addr address, const std::string& from, const std::string& to, const Names& spared) try {
  const FileDescriptor giver = new_socket();
  set_option(giver, IPPROTO_TCP, TCP_SYNCNT, 2);  // An old address is silent, so give up after 7 s.
  const sockaddr_in place{AF_INET, htons(kPort), address};
  if (connect(giver.get(), reinterpret_cast<const sockaddr*>(&place), sizeof place) != 0) {
    return false;
  }
  Stream out(giver.get(), "w");
  out.write_text(from);
  out.flush();
  Stream in(giver.get(), "r");
  receive_tree(in, to, spared);
  return true;
} catch (const ConnectionLost&) {
  return false;
}

void take(const Words& words) {
  for (size_t next = 0; next + 5 <= words.size(); next += 5) {
    in_addr address{inet_addr(words[next + 1].c_str())};
    const Names spared = words[next + 3] == "over" ? names_in(words[next + 4]) : Names{};
    while (!has_taken(address, words[next + 2], words[next + 4], spared)) {
      std::this_thread::sleep_for(100ms);
      address = present_address(words[next], address);
    }
    // The guest's programs must find the copy again after a power loss. Each may lie on another disk.
    check_call(syncfs(FileDescriptor::open(words[next + 4], 0).get()), "sync " + words[next + 4]);
  }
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
