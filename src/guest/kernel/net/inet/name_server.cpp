#include "guest/kernel/net/inet/name_server.h"

#include <arpa/inet.h>
#include <arpa/nameser.h>

#include <algorithm>
#include <string>

#include "base/ascii.h"
#include "guest/kernel/net/ip/interfaces.h"

namespace simclock::kernel {
namespace {

constexpr std::string_view kReverseZone = ".in-addr.arpa";
constexpr std::string_view kLocalName = "localhost";
constexpr uint16_t kPointerToQuestion = 0xc000 | sizeof(HEADER);
constexpr uint16_t kLifetimeSeconds = 3600;

struct Question {
  std::string name;
  uint16_t type = 0;
  size_t end = 0;  // Its place in the message.
};

struct Record {
  uint16_t type;
  Bytes data;
};

std::optional<Question> parse_question(ByteView message) {
  Question question;
  size_t at = sizeof(HEADER);
  for (; at < message.size() && message[at] != 0; at += 1 + message[at]) {
    if (message[at] > NS_MAXLABEL || at + 1 + message[at] > message.size()) {
      return std::nullopt;
    }
    question.name += question.name.empty() ? "" : ".";
    question.name += as_text(message.subspan(at + 1, message[at]));
  }
  question.end = at + 1 + NS_QFIXEDSZ;
  if (question.end > message.size()) {
    return std::nullopt;
  }
  question.type = ntohs(load<uint16_t>(&message[at + 1]));
  return question;
}

void append16(Bytes& to, uint16_t value) { append(to, bytes_of(htons(value))); }

Record address_record(Ipv4Address address) {
  Record record{ns_t_a};
  append(record.data, bytes_of(htonl(address.value)));
  return record;
}

Record name_record(std::string_view name) {
  Record record{ns_t_ptr};
  while (!name.empty()) {
    const std::string_view label = name.substr(0, name.find('.'));
    record.data.push_back(label.size());
    append(record.data, as_view(label));
    name.remove_prefix(std::min(label.size() + 1, name.size()));
  }
  record.data.push_back(0);
  return record;
}

std::vector<Record> look_up_reversed(const guest::NameBook& book, const NameServer::State& state, GuestId asker,
                                     const std::string& reversed_address) {
  in_addr reversed{};
  if (inet_pton(AF_INET, reversed_address.c_str(), &reversed) != 1) {
    return {};
  }
  const Ipv4Address address{le32toh(reversed.s_addr)};
  if (const std::optional<GuestId> id = book.find(address);
      id && state.address_of(book, *id) == address && !book.are_apart(asker, *id)) {
    return {name_record(book.entries()[*id].names.front())};
  }
  return address == kLoopbackAddress ? std::vector{name_record(kLocalName)} : std::vector<Record>{};
}

// All are of one type.
std::vector<Record> look_up(const guest::NameBook& book, const NameServer::State& state, GuestId asker,
                            const std::string& name) {
  const std::string folded = lower_case(name);
  if (folded.ends_with(kReverseZone)) {
    return look_up_reversed(book, state, asker, folded.substr(0, folded.size() - kReverseZone.size()));
  }
  std::vector<Record> records;
  for (const GuestId guest : book.find(name, asker)) {
    if (!book.are_apart(asker, guest)) {
      records.push_back(address_record(state.address_of(book, guest)));
    }
  }
  return folded == kLocalName ? std::vector{address_record(kLoopbackAddress)} : records;
}

void append_answer(Bytes& message, const Record& record) {
  for (const size_t field : {size_t{kPointerToQuestion}, size_t{record.type}, size_t{ns_c_in}, size_t{0},
                             size_t{kLifetimeSeconds}, record.data.size()}) {
    append16(message, field);
  }
  append(message, record.data);
}

}  // namespace

std::optional<Bytes> NameServer::answer(const guest::NameBook& book, GuestId asker, ByteView query,
                                        uint64_t fault_seed) {
  if (query.size() < sizeof(HEADER) || load<HEADER>(query.data()).qr ||
      dice_.strikes(state.settings.loss, fault_seed)) {
    return std::nullopt;
  }
  const auto asked = load<HEADER>(query.data());
  HEADER header{.id = asked.id, .rd = asked.rd, .aa = 1, .opcode = asked.opcode, .qr = 1, .ra = 1};
  const std::optional<Question> question = ntohs(asked.qdcount) == 1 ? parse_question(query) : std::nullopt;
  Bytes reply(query.begin(), query.begin() + (question ? question->end : sizeof header));
  if (!question || asked.opcode != ns_o_query) {
    header.rcode = question ? ns_r_notimpl : ns_r_formerr;
  } else if (dice_.strikes(state.settings.errors, fault_seed)) {
    header.rcode = ns_r_servfail;
  } else if (std::vector<Record> records = look_up(book, state, asker, question->name); records.empty()) {
    header.rcode = ns_r_nxdomain;
  } else if (question->type == records.front().type || question->type == ns_t_any) {
    // As Docker's does, it varies the order. Nothing serves TCP, so what does not fit a datagram is left out.
    std::rotate(records.begin(), records.begin() + random_.below(records.size()), records.end());
    const size_t room = (NS_PACKETSZ - std::min<size_t>(reply.size(), NS_PACKETSZ)) /
                        (sizeof kPointerToQuestion + NS_RRFIXEDSZ + records.front().data.size());
    records.resize(std::min(records.size(), room));
    header.ancount = htons(records.size());
    for (const Record& record : records) {
      append_answer(reply, record);
    }
  }
  header.qdcount = htons(question ? 1 : 0);
  std::memcpy(reply.data(), &header, sizeof header);
  return reply;
}

}  // namespace simclock::kernel
