#include "cluster/coordinator/hosts/host_link.h"

#include <future>

#include "cluster/protocol/roll_call.h"
#include "cluster/transport/wire.h"

namespace simclock::cluster {
namespace {

constexpr Duration kRedialEvery = 250ms;
// TCP's back-off can make a cut of nearly one timeout last for two.
constexpr int kTimeoutsToDeliver = 3;

}  // namespace

HostLink::HostLink(const AddressBook& address_book, const SetupFile& setup, const Join& join, HostId host,
                   Contact contact, bool is_awaited, Mailbox& mailbox, Trunk& trunk, Listener& listener)
    : address_book_(address_book),
      setup_(setup),
      join_(join),
      host_(host),
      mailbox_(mailbox),
      trunk_(trunk),
      listener_(listener),
      is_awaited_(is_awaited) {
  if (contact.channel) {
    take_up(std::move(contact));
  } else if (is_awaited) {
    call();
  }
}

void HostLink::call() {
  if (!connection_ && !is_calling_) {
    begin_redialling(kRedialEvery);
  }
}

void HostLink::take_up(Contact contact) {
  redialling_ = {};
  is_calling_ = false;
  // It was drained while the call was under way.
  if (address_book_.address_of(host_).host.empty()) {
    return begin_redialling(kRedialEvery);
  }
  // The table may have changed while it joined.
  if (const auto refusal = listener_.refusal_of(host_, contact, contact.joined.vote.disk)) {
    listener_.on_rejected(host_, *refusal);
    return begin_redialling(kRedialEvery);
  }
  // Heartbeats do not show that orders arrive: behind a wrong MTU, only the large ones are lost.
  break_when_undelivered(contact.channel->descriptor(), kTimeoutsToDeliver * join_.host_timeout);
  const auto while_current = [this, hang_ups = hang_ups_](auto task) -> Mailbox::Task {
    return [this, hang_ups, task = std::move(task)] { hang_ups == hang_ups_ ? task() : void(); };
  };
  connection_ = trunk_.add(
      std::move(contact.channel),
      [=, this](const std::string& message) -> Mailbox::Letter {
        auto notice = from_wire<Notice>(as_view(message));
        const bool is_urgent = is_for_roll_call(notice);
        return {while_current([this, notice = std::move(notice)] { listener_.on_notice(host_, notice); }), is_urgent};
      },
      [=, this](const std::string& cause) -> Mailbox::Letter {
        return {while_current([this, cause] { listener_.on_broken(host_, cause); })};
      });
  listener_.on_joined(host_, contact);
}

void HostLink::send(ByteView order) {
  if (connection_) {
    connection_->send(order);
  }
}

void HostLink::leave_to_trunk(ByteView order) {
  if (connection_) {
    connection_->leave_to_listener(order);
  }
}

void HostLink::hang_up() {
  if (connection_) {
    std::exchange(connection_, nullptr)->close();
    ++hang_ups_;
  }
}

void HostLink::drop(Duration rest) {
  if (connection_) {
    hang_up();
    begin_redialling(rest);
  }
}

void HostLink::begin_redialling(Duration rest) {
  redialling_ = {};
  is_calling_ = true;
  redialling_ = std::jthread([this, rest](const std::stop_token& stop) { redial(rest, stop); });
}

std::optional<std::string> HostLink::ask_listener(const Contact& contact, const std::stop_token& stop) {
  const auto answer = std::make_shared<std::promise<std::optional<std::string>>>();
  auto answered = answer->get_future();
  mailbox_.post([this, answer, facts = contact.facts, address = contact.address] {
    answer->set_value(listener_.refusal_of(host_, {.facts = facts, .address = address}, facts.vote.disk));
  });
  while (answered.wait_for(kRedialEvery) != std::future_status::ready) {
    if (stop.stop_requested()) {
      return "the call was given up";
    }
  }
  return answered.get();
}

void HostLink::redial(Duration rest, const std::stop_token& stop) {
  Join join = join_;
  join.host = host_;
  // It grows, so that a disk that is only slow joins in the end.
  Duration longest_stall = join_.host_timeout;
  const auto gives_up = [&](Duration stall) {
    const bool is_too_long = stall > longest_stall;
    longest_stall *= is_too_long ? 2 : 1;
    return is_too_long;
  };
  for (bool is_first = true; (std::exchange(is_first, false) || is_awaited_) && sleep_for(rest, stop);
       rest = kRedialEvery) {
    const auto contact = std::make_shared<Contact>(inquire(address_book_, host_, setup_.fingerprinted_files(), stop));
    if (!contact->channel || address_book_.address_of(host_).host.empty()) {
      continue;
    }
    if (const auto refusal = ask_listener(*contact, stop)) {
      contact->reject(*refusal);
    }
    enlist(*contact, join, setup_, gives_up, stop);
    if (contact->channel) {
      return mailbox_.post([this, contact] { take_up(std::move(*contact)); });
    }
    mailbox_.post([this, contact] { listener_.on_rejected(host_, contact->problem); });
  }
  is_calling_ = false;
}

}  // namespace simclock::cluster
