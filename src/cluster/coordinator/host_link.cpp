#include "cluster/coordinator/host_link.h"

#include "cluster/transport/wire.h"

namespace simclock::cluster {
namespace {

constexpr Duration kRedialEvery = 250ms;
// TCP's back-off can make a cut of nearly one timeout last for two.
constexpr int kTimeoutsToDeliver = 3;

}  // namespace

HostLink::HostLink(const AddressBook& address_book, const SetupFile& setup, Join join, Contact contact,
                   HostNumbers& numbers, Mailbox& mailbox, Listener& listener)
    : address_book_(address_book),
      setup_(setup),
      join_(std::move(join)),
      numbers_(numbers),
      mailbox_(mailbox),
      listener_(listener) {
  if (contact.channel) {
    take_up(std::move(contact));
  } else {
    drop(kRedialEvery);
  }
}

void HostLink::take_up(Contact contact) {
  // Heartbeats do not show that orders arrive: behind a wrong MTU, only the large ones are lost.
  break_when_undelivered(contact.channel->descriptor(), kTimeoutsToDeliver * join_.host_timeout);
  connection_ = std::make_shared<Duplex>(std::move(contact.channel));
  lane_.post([this, connection = connection_](const std::stop_token& stop) { listen(connection, stop); });
  listener_.on_joined(join_.host, contact);
}

void HostLink::send(ByteView order) {
  if (connection_) {
    connection_->send(order);
  }
}

void HostLink::drop(Duration rest) {
  if (connection_) {
    std::exchange(connection_, nullptr)->close();
  }
  lane_.post([this, rest](const std::stop_token& stop) { redial(rest, stop); });
}

void HostLink::redial(Duration rest, const std::stop_token& stop) {
  // It grows, so that a disk that is only slow joins in the end.
  Duration longest_stall = join_.host_timeout;
  const auto gives_up = [&](Duration stall) {
    const bool is_too_long = stall > longest_stall;
    longest_stall *= is_too_long ? 2 : 1;
    return is_too_long;
  };
  for (; sleep_for(rest, stop); rest = kRedialEvery) {
    const auto contact =
        std::make_shared<Contact>(inquire(address_book_, join_.host, setup_.fingerprinted_files(), stop));
    if (!contact->channel) {
      continue;
    }
    if (const auto problem = numbers_.claim(join_.host, contact->facts)) {
      contact->reject(*problem);
    }
    enlist(*contact, join_, setup_, gives_up, stop);
    if (contact->channel) {
      return mailbox_.post([this, contact] { take_up(std::move(*contact)); });
    }
    mailbox_.post([this, contact] { listener_.on_rejected(join_.host, contact->problem); });
  }
}

void HostLink::listen(const std::shared_ptr<Duplex>& connection, const std::stop_token& stop) {
  const std::stop_callback hang_up(stop, [&] { connection->close(); });
  const auto post_while_current = [&](Mailbox::Task task) {
    mailbox_.post([this, connection, task = std::move(task)] {
      if (connection == connection_) {
        task();
      }
    });
  };
  try {
    connection->listen([&](const std::string& message) {
      post_while_current(
          [this, notice = from_wire<Notice>(as_view(message))] { listener_.on_notice(join_.host, notice); });
    });
  } catch (const NetworkError& error) {
    post_while_current([this, cause = std::string(error.what())] { listener_.on_broken(join_.host, cause); });
  }
}

}  // namespace simclock::cluster
