#include "guest/vm/board.h"

#include "base/error.h"
#include "base/serialize.h"
#include "cpu/model.h"
#include "guest/guest.h"
#include "guest/kernel/net/ip/interfaces.h"
#include "guest/kernel/net/ip/ip_header.h"
#include "guest/kernel/services.h"
#include "guest/listings.h"
#include "guest/machine/machine.h"
#include "guest/world.h"

namespace simclock::vm {
namespace {

static_assert(Board::kLongestSilence <= kernel::Services::kLeastReaction);

uint64_t to_uptime(Instant instant) { return to_ns(instant + guest::kUptimeAtStart); }
Instant from_uptime(uint64_t uptime) {
  return std::min(at_ns(static_cast<int64_t>(uptime)) - guest::kUptimeAtStart, kNever);
}

simclock_sectors sectors_in(ByteView payload) { return load<simclock_sectors>(payload.data()); }
guest::CorruptionNotes::Place place_in(ByteView payload) {
  const auto bytes = load<simclock_file_bytes>(payload.data());
  return {bytes.disk, bytes.file, bytes.offset, bytes.count};
}
std::span<const simclock_buffer> buffers_in(ByteView payload) {
  return {reinterpret_cast<const simclock_buffer*>(payload.data()), payload.size() / sizeof(simclock_buffer)};
}

}  // namespace

Instant Board::now() const { return from_uptime(latest_.now); }
// An idle kernel might not ask for hours, so it is woken to hear of a new setting.
Instant Board::wanted() const {
  const bool has_news = writeback_ != told_writeback_ || has_room_moved_ || disks_.has_untold_changes();
  return has_news ? now() : from_uptime(latest_.time);
}

void Board::give_disks(const scenario::GuestSettings& settings, devices::DiskFaultWatch& watch) {
  disks_.begin_with(now(), &settings, &watch);
  writeback_ = settings.disk.writeback;
}

void Board::change_disks(Instant at, const scenario::GuestSettings* settings) {
  disks_.change(at, settings);
  writeback_ = settings != nullptr ? settings->disk.writeback : kForever;
}

void Board::note_uplink_change(Instant at) {
  if (room_at_ > at) {
    const Instant room = uplink_.room_at(at, guest::world().scenario().network.mtu);
    has_room_moved_ |= std::exchange(room_at_, room) != room;
  }
}

void Board::add_counts_to(guest::Report& report) const {
  report.system_calls += latest_.system_calls;
  report.real_cpu += cpu_time();
  report.tcp_retransmits += latest_.tcp_retransmits;
  report.tcp_timeouts += latest_.tcp_timeouts;
  for (const auto& [is_due, warning] :
       {std::pair{has_sent_to_a_group_, kernel::kWarningOfGroups}, {has_kept_clock_, guest::kWarningOfClocks}}) {
    if (is_due && std::ranges::count(report.warnings, warning) == 0) {
      report.warnings.emplace_back(warning);
    }
  }
  if (prices_) {
    prices_->chores().add_to(report.chores);
  }
}

guest::Usage Board::usage(Instant at) const {
  using enum guest::Usage::Figure;
  constexpr uint64_t kPage = 4096;
  // It asks for no more time while it is paused.
  const uint64_t until = std::max<uint64_t>(std::min<uint64_t>(to_uptime(at), latest_.time), latest_.now);
  simclock_usage used = latest_.usage;
  simclock_use_for(&used, until - latest_.now);
  guest::Usage usage;
  for (const auto& [figure, value] : {std::pair{kCpu, used.cpu_ns},
                                      {kUserCpu, kernel_prices_ ? used.user_ns : used.cpu_ns},
                                      {kRunQueue, used.run_queue_ns},
                                      {kDiskWait, used.disk_wait_ns},
                                      {kMemory, used.held_pages * kPage},
                                      {kCache, used.cached_pages * kPage},
                                      {kDirty, used.dirty_pages * kPage},
                                      {kRetransmits, latest_.tcp_retransmits}}) {
    usage.figures[figure] = static_cast<int64_t>(value);
  }
  usage.goes_on = until < latest_.time && (used.busy_for > until - latest_.now || used.queued + used.disk_waiters > 0);
  disks_.add_to(usage, at);
  return usage;
}

void Board::boot_until(Instant instant) {
  serve();
  while (wanted() < instant) {
    advance(wanted(), instant);
  }
}

void Board::cut_power() {
  kernel_->reply({.kind = SIMCLOCK_POWER_LOST});
  serve();
}

TornFiles Board::tear_writes(Instant at, const guest::Tear& tear) {
  torn_files_.emplace(guest::world().scenario().guests[id_], disks_.store().file(), tear,
                      disks_.store().lose_power(tear, at));
  kernel_->reply({.kind = SIMCLOCK_POWER_LOST});
  serve();
  return std::move(*torn_files_);
}

void Board::save(ByteSink& image) {
  const machine::Machine::WorkerScope scope;
  std::vector<simclock_buffer> unchanged;
  kernel_->reply({.kind = SIMCLOCK_SAVE});
  for (auto told = kernel_->receive(); told.request.kind != SIMCLOCK_ADVANCE; told = kernel_->receive()) {
    ensure(told.request.kind == SIMCLOCK_UNCHANGED, "a VM's kernel did not stand still for its checkpoint");
    std::ranges::copy(buffers_in(told.payload), std::back_inserter(unchanged));
  }
  image.write(bytes_of(cpu_time()));
  kernel_->memory().save(image, unchanged);
}

void Board::restore(ByteSource& image, const VmFolder& folder) {
  image.read(mutable_bytes_of(cpu_time_before_restore_));
  std::ignore = kernel_.release();
  kernel_ = folder.resume(image);
  const simclock_request request = kernel_->receive().request;
  ensure(request.kind == SIMCLOCK_ADVANCE && request.time == latest_.time && request.now == latest_.now,
         "a VM's kernel did not go on from where it was saved");
}

void Board::order_unseen(Instant at, int64_t order, const std::function<bool()>& is_done) {
  constexpr Duration kPatience = 3h;
  is_unseen_ = holds_programs_ = true;
  at = std::max(at, now());
  disks_.begin_with(now(), nullptr, nullptr);
  writeback_ = kForever;
  this->order(at, at, order);
  while (!is_done() && wanted() < at + kPatience) {
    advance(wanted(), kNever);
  }
}

bool Board::offer(Instant due, ByteView packet) {
  return kernel_->link().offer(
      {.due = to_uptime(due), .acts_at = to_uptime(due + guest::world().scenario().network.receive_delay)}, packet);
}

void Board::describe_uplink() {
  // A grant seldom sends many more packets than start in it.
  constexpr uint32_t kStartsPastGrant = 16;
  const auto [amount, is_in_packets] = uplink_.limit();
  const Backlog& waiting = uplink_.waiting();
  const uint64_t needed =
      is_in_packets ? waiting.packets() + 1 : waiting.bytes() + guest::world().scenario().network.mtu;
  simclock_uplink& told = kernel_->link().uplink();
  told.spare_room = static_cast<int64_t>(std::min<uint64_t>(amount, INT64_MAX) - needed);
  told.is_in_packets = is_in_packets ? 1 : 0;
  told.count = told.passed = 0;
  uint32_t past_grant = 0;
  waiting.visit([&](Instant starts, uint32_t size) {
    told.starts[told.count++] = {to_uptime(starts), told.is_in_packets != 0 ? 1 : size};
    past_grant += starts >= grant_end_ ? 1 : 0;
    return told.count < std::size(told.starts) && past_grant < kStartsPastGrant;
  });
}

void Board::resume(simclock_reply_kind kind, Instant at, Instant limit, ByteView payload) {
  told_writeback_ = writeback_;
  grant_end_ = std::min(limit, at + kLongestSilence);
  describe_uplink();
  kernel_->reply({.kind = kind,
                  .time = to_uptime(at),
                  .free_until = to_uptime(grant_end_),
                  .holds_programs = holds_programs_ ? 1U : 0U,
                  .counts_programs = prices_ ? 1U : 0U,
                  .writeback = writeback_ == kForever ? 0 : static_cast<uint64_t>(writeback_.count()),
                  .room_at = std::exchange(has_room_moved_, false) ? to_uptime(std::max(room_at_, at)) : 0,
                  .has_disk_changed = disks_.has_untold_changes() ? 1U : 0U,
                  .has_unread_flips = listener_.corruption_notes().has_unread() ? 1U : 0U,
                  .prices = kernel_prices_ ? kernel_prices_->fixed() : simclock_prices{}},
                 payload);
  serve();
  disks_.forget_changes();
}

void Board::serve() {
  while (true) {
    const auto [request, payload] = kernel_->receive();
    latest_ = request;
    switch (request.kind) {
      case SIMCLOCK_ADVANCE:
        return;
      case SIMCLOCK_SEND: {
        const simclock_reply_kind outcome = send(payload);
        describe_uplink();
        kernel_->reply({.kind = outcome, .time = to_uptime(room_at_)});
        break;
      }
      case SIMCLOCK_SENT:
        send(payload);
        ensure(to_uptime(room_at_) == request.time, "a VM has mistaken when its uplink has room");
        break;
      case SIMCLOCK_CPUID:
        answer_cpuid(payload);
        break;
      case SIMCLOCK_TRANSLATE: {
        const machine::Machine::WorkerScope scope;
        kernel_->reply(
            {.time = Translator::of_worker().translate(load<simclock_code_page>(payload.data()), kernel_->serial())});
        break;
      }
      case SIMCLOCK_TELLTALE:
        kernel_->reply({.time = tells_of_host(payload) ? 1U : 0U});
        break;
      case SIMCLOCK_PRICE: {
        kernel_->reply({},
                       bytes_of(prices_.value().allow(request.time, load<simclock_spell>(payload.data()),
                                                      kernel_->link().workspace(), Translator::of_worker(), now())));
        const machine::Machine::WorkerScope scope;
        Translator::of_worker().limit_observed();
        break;
      }
      case SIMCLOCK_THREAD_ENDED:
        prices_.value().forget(request.time);
        break;
      case SIMCLOCK_STRING:
        kernel_->reply({.time = static_cast<uint64_t>(
                            prices_.value().surcharge(request.time, load<simclock_string>(payload.data())))});
        break;
      case SIMCLOCK_CALL:
        kernel_->reply({.time = kernel_prices_.value().of_call(request.time)});
        break;
      case SIMCLOCK_FILE_STATUS:
      case SIMCLOCK_FILE_LINK:
      case SIMCLOCK_FILE_LIST:
      case SIMCLOCK_FILE_OPEN:
      case SIMCLOCK_FILE_SPEND_WARMTH:
      case SIMCLOCK_FILE_SHARE:
      case SIMCLOCK_FILE_WRITTEN:
      case SIMCLOCK_FILE_READ: {
        listener_.on_storage_used();
        const FileServer::Answer answer = files_.answer(request, payload);
        kernel_->reply({.time = static_cast<uint64_t>(answer.result)}, answer.payload);
        break;
      }
      case SIMCLOCK_DISK_TRANSFER:
        answer(disks_.transfer(now(), sectors_in(payload)));
        break;
      case SIMCLOCK_DISK_FLUSH:
        answer(disks_.flush(now(), sectors_in(payload)));
        break;
      case SIMCLOCK_DISK_RETIME:
        kernel_->reply({.time = to_uptime(disks_.retime(sectors_in(payload).disk, from_uptime(request.time)))});
        break;
      case SIMCLOCK_DISK_FLIP:
        disks_.store().flip(request.time);
        flipped_sector_ = request.time / 8 / DiskFile::kSectorBytes;
        kernel_->reply({});
        break;
      case SIMCLOCK_DISK_ALLOCATED:
        disks_.store().faults(sectors_in(payload).disk).note_allocation(sectors_in(payload));
        break;
      case SIMCLOCK_DISK_FIND_DATA: {
        const simclock_sectors among = sectors_in(payload);
        const auto [first, end] = disks_.store().file().first_data(among.first, among.first + among.count);
        kernel_->reply({.time = first, .free_until = end});
        break;
      }
      case SIMCLOCK_NEXT_CORRUPTION:
        kernel_->reply({}, as_view(encode(listener_.next_corruption())));
        break;
      case SIMCLOCK_BYTES_FLIPPED: {
        const std::optional<uint64_t> sector = std::exchange(flipped_sector_, std::nullopt);
        listener_.corruption_notes().watch(
            place_in(payload),
            sector ? guest::CorruptionNotes::sum_of(disks_.store().file().read(*sector, *sector + 1)) : 0);
        break;
      }
      case SIMCLOCK_BYTES_READ:
        listener_.corruption_notes().on_read(place_in(payload));
        break;
      case SIMCLOCK_BYTES_REPLACED:
        listener_.corruption_notes().on_overwrite(place_in(payload));
        break;
      case SIMCLOCK_FIND_UNREAD_FLIPS:
        kernel_->reply({.time = listener_.corruption_notes().has_unread_in(place_in(payload)) ? 1U : 0U});
        break;
      case SIMCLOCK_DISK_READ:
        listener_.on_storage_used();
        disks_.store().file().read_into(request.time, buffers_in(payload), kernel_->memory());
        kernel_->reply({});
        break;
      case SIMCLOCK_DISK_WRITE:
        listener_.on_storage_used();
        disks_.store().file().write_from(request.time, buffers_in(payload), kernel_->memory());
        kernel_->reply({});
        break;
      case SIMCLOCK_LAST_FILE:
      case SIMCLOCK_LAST_EXTENT:
      case SIMCLOCK_LAST_PAGE:
        torn_files_.value().on_report(request, payload);
        break;
      case SIMCLOCK_CLOCK_KEPT:
        has_kept_clock_ = true;
        break;
      case SIMCLOCK_IS_LISTED:
        kernel_->reply({.time = guest::listings::is_listed(request.time, now()) ? 1U : 0U});
        break;
      case SIMCLOCK_REMAPPING:
        listener_.on_remapping();
        break;
      case SIMCLOCK_WRITER:
        listener_.on_writer(now(), load<simclock_writer>(payload.data()));
        break;
      case SIMCLOCK_WRITER_ENDED:
        listener_.on_writer_ended(now(), static_cast<int>(request.time), payload.front() != 0);
        break;
      case SIMCLOCK_ASSERTION:
        listener_.on_assertion(now(), static_cast<int>(request.time >> 32), static_cast<int>(request.time), payload);
        break;
      case SIMCLOCK_FAMILY_ENDED:
        listener_.on_family_ended(static_cast<int>(request.time));
        break;
      case SIMCLOCK_SIGNAL_SPENT:
        listener_.on_signal_spent(static_cast<int>(request.time), payload.front());
        break;
      case SIMCLOCK_DIED:
        listener_.on_death(static_cast<int>(request.time), load<int32_t>(payload.data()));
        break;
      case SIMCLOCK_CHILD_DIED:
        listener_.on_child_death(static_cast<int>(request.time), load<simclock_child_death>(payload.data()));
        break;
      case SIMCLOCK_COMMAND_RUNS:
        listener_.on_command(static_cast<int>(request.time), load<uint32_t>(payload.data()));
        break;
      case SIMCLOCK_PARTING_WORDS:
        listener_.on_parting_words(static_cast<int>(request.time >> 32), static_cast<int>(request.time), payload);
        break;
      case SIMCLOCK_STRUCK:
        listener_.on_struck(static_cast<int>(request.time), payload.front());
        break;
      case SIMCLOCK_LISTENS:
        listener_.on_listening(static_cast<int>(request.time), load<simclock_listener>(payload.data()));
        break;
      case SIMCLOCK_CHANGE:
        listener_.on_change(load<simclock_change>(payload.data()));
        break;
      case SIMCLOCK_CONTROL:
        if (payload.size() >= sizeof(InitNotice)) {
          listener_.on_notice(now(), load<InitNotice>(payload.data()), payload.subspan(sizeof(InitNotice)));
        }
        break;
      default:
        using guest::OutputStream;
        listener_.on_output(now(), request.kind == SIMCLOCK_STDOUT ? OutputStream::kStdout : OutputStream::kStderr,
                            payload);
    }
  }
}

void Board::answer(const BoardDisks::Answer& of_disk) {
  kernel_->reply({.kind = of_disk.outcome,
                  .time = to_uptime(of_disk.at),
                  .free_until = to_uptime(of_disk.drained_at),
                  .has_seeks = of_disk.has_seeks ? 1U : 0U});
}

simclock_reply_kind Board::send(ByteView packet) {
  auto parsed = kernel::parse_ip_packet(packet);
  const auto destination = parsed ? guest::world().find(parsed->header.destination) : std::nullopt;
  const bool leaves = parsed && destination && *destination != id_ && !is_unseen_;
  if (leaves) {
    Bytes marked;
    if ((parsed->header.tos & kernel::kEcnBits) != 0 && uplink_.is_congested(now())) {
      parsed->header.tos |= kernel::kEcnBits;
      packet = marked = kernel::to_bytes(*parsed);
    }
    listener_.on_packet(now(), uplink_.add(now(), packet.size()), packet);
  }
  room_at_ = uplink_.room_at(now(), guest::world().scenario().network.mtu);
  if (parsed && !destination) {
    return outcome_for_nobody(parsed->header.source, parsed->header.destination);
  }
  return leaves ? SIMCLOCK_KNOWN_HOST : SIMCLOCK_GO;
}

simclock_reply_kind Board::outcome_for_nobody(Ipv4Address source, Ipv4Address destination) {
  if (kernel::is_multicast(destination) || kernel::is_broadcast_for(source, destination)) {
    has_sent_to_a_group_ = true;
    return SIMCLOCK_GO;
  }
  if (kernel::is_loopback(destination)) {
    return SIMCLOCK_GO;  // No network answers for such an address.
  }
  return kernel::network_of(destination) == kernel::network_of(source) ? SIMCLOCK_NO_HOST : SIMCLOCK_NO_NETWORK;
}

void Board::answer_cpuid(ByteView registers) {
  const auto question = load<cpu::CpuidAnswer>(registers.data());
  kernel_->reply({}, bytes_of(cpu::model_cpuid(question.eax, question.ecx)));
}

}  // namespace simclock::vm
