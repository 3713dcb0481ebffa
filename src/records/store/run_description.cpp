#include "records/store/run_description.h"

#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/file_names.h"
#include "records/store/folder_tree.h"
#include "records/store/json_file.h"
#include "records/store/json_list.h"

namespace simclock::records {
namespace {

using scenario::LinkSpec;
using scenario::Network;
using scenario::Scenario;

// In the order of scenario::TraceLevel.
constexpr std::array kTraceLevels = {"off", "headers", "full"};

// In the order of scenario::Sign::Kind.
constexpr std::array kSignNames = {"started", "ready", "completed", "printed", "ended", "checked"};

// In the order of scenario::Metric::Reduction.
constexpr std::array kReductions = {"last", "first", "min", "max", "sum", "mean", "median", "p90", "p99", "count"};

template <class Enum, class Names>
Enum from_name(const Json& name, const Names& names) {
  const auto found = std::find(names.begin(), names.end(), name.get<std::string>());
  require(found != names.end(), "it has an unknown name");
  return static_cast<Enum>(found - names.begin());
}

uint32_t index_below(uint64_t number, size_t count) {
  require(number < count, "it refers to something that is not there");
  return number;
}

uint32_t index_from(const Json& number, size_t count) { return index_below(number.get<uint64_t>(), count); }

void add_cue(scenario::Cued cued, Json& json) {
  if (cued) {
    json.update({{"cue", cued.cue}, {"delay_ns", cued.delay.count()}});
  }
}

scenario::Cued cued_from(const Json& json, const Scenario& run) {
  return json.contains("cue")
             ? scenario::Cued{index_from(json.at("cue"), run.cues.size()), duration_from(json.at("delay_ns"))}
             : scenario::Cued{};
}

std::vector<uint32_t> indexes_from(const Json& numbers, size_t count) {
  std::vector<uint32_t> indexes;
  for (const Json& number : numbers) {
    indexes.push_back(index_from(number, count));
  }
  return indexes;
}

Json to_json(const LinkSpec& spec) {
  Json json{{"bits_per_second", spec.bandwidth.bits_per_second},
            {"latency_ns", spec.latency.count()},
            {"jitter_ns", spec.jitter.count()},
            {"loss", spec.loss},
            {spec.queue.in_packets ? "queue_packets" : "queue_bytes", spec.queue.amount},
            {"down", spec.down}};
  if (spec.ecn) {
    json[spec.ecn->in_packets ? "ecn_packets" : "ecn_bytes"] = spec.ecn->amount;
  }
  if (spec.route_penalty != 0ns) {
    json["route_penalty_ns"] = spec.route_penalty.count();
  }
  if (spec.reorder != 0 || spec.duplicate != 0 || spec.reorder_delay != LinkSpec{}.reorder_delay) {
    json.update(
        {{"reorder", spec.reorder}, {"reorder_delay_ns", spec.reorder_delay.count()}, {"duplicate", spec.duplicate}});
  }
  return json;
}

// It may be negative, so the range that is checked is that of the route's cost.
Duration route_penalty_from(const Json& link) {
  const auto penalty = static_cast<uint64_t>(link.value("route_penalty_ns", int64_t{0}));
  return duration_from(link.at("latency_ns").get<uint64_t>() + penalty) - duration_from(link.at("latency_ns"));
}

std::optional<scenario::QueueSize> ecn_from(const Json& link) {
  const bool in_packets = link.contains("ecn_packets");
  const auto amount = link.find(in_packets ? "ecn_packets" : "ecn_bytes");
  return amount == link.end() ? std::nullopt : std::optional(scenario::QueueSize{*amount, in_packets});
}

LinkSpec spec_from(const Json& json) {
  const bool in_packets = json.contains("queue_packets");
  require(json.at("bits_per_second") > 0, "a link has no bandwidth");
  return {.bandwidth = {json.at("bits_per_second")},
          .latency = duration_from(json.at("latency_ns")),
          .jitter = duration_from(json.at("jitter_ns")),
          .loss = json.at("loss"),
          .queue = {json.at(in_packets ? "queue_packets" : "queue_bytes"), in_packets},
          .ecn = ecn_from(json),
          .down = json.at("down"),
          .route_penalty = route_penalty_from(json),
          .reorder = json.value("reorder", 0.0),
          .reorder_delay = duration_from(json.value("reorder_delay_ns", Json(LinkSpec{}.reorder_delay.count()))),
          .duplicate = json.value("duplicate", 0.0)};
}

bool has_restart(const scenario::Guest& guest) {
  return std::ranges::any_of(guest.processes, [](const scenario::Process& process) {
    return process.restart.policy != scenario::Restart::Policy::kNever;
  });
}

Json to_json(const scenario::Guest& guest) {
  Json events = Json::array();
  for (const auto& event : guest.events) {
    events.push_back({{"at_ns", to_ns(event.at)}, {"kind", kGuestEventNames.at(static_cast<size_t>(event.kind))}});
    add_cue(event.cued, events.back());
    if (event.kind == scenario::GuestEvent::Kind::kExec) {
      events.back()["command"] = guest.processes.at(event.value).arguments;
    }
    if (event.kind == scenario::GuestEvent::Kind::kRenew) {
      events.back()["text"] = guest.renewals.at(event.value).text;
    }
    if (event.ends_one) {
      events.back()["ends_one"] = true;
    }
    if (event.pick != scenario::kNoPick) {
      events.back()["pick"] = event.pick;
    }
    if (event.occurrence != scenario::kNoOccurrence) {
      events.back()["occurrence"] = event.occurrence;
    }
    if (!event.is_outage() || event.value != 0) {
      events.back()["value"] = event.value;
    }
  }
  Json json{{"name", guest.name},
            {"address", guest.address.text()},
            {"router", guest.router},
            {"downlink", to_json(guest.access)},
            {"uplink", to_json(guest.uplink())},
            {"measured_cpu", !guest.cpu.repeats()},
            {"events", std::move(events)}};
  for (const Ipv4Address address : guest.later_addresses) {
    json["later_addresses"].push_back(address.text());
  }
  if (guest.unequal_uplink == guest.access) {
    json["has_upload"] = true;
  }
  if (guest.keep) {
    json["keep"] = *guest.keep;
  }
  if (has_restart(guest)) {
    json["restarts"] = true;
  }
  for (const scenario::NamedDisk& disk : guest.disks) {
    json["disks"].push_back(disk.name);
  }
  if (!guest.group.empty()) {
    json["group"] = guest.group;
  }
  if (guest.fastest_access) {
    json["fastest_access"] = to_json(*guest.fastest_access);
  }
  return json;
}

scenario::Guest guest_from(const Json& json, const Scenario& run) {
  scenario::Guest guest{
      .name = json.at("name"),
      .group = json.value("group", ""),
      .address = {inet_network(json.at("address").get<std::string>().c_str())},
      .router = json.at("router"),
      .access = spec_from(json.at("downlink")),
      .unequal_uplink = spec_from(json.at("uplink")),
      .cpu = {.model = json.at("measured_cpu") ? scenario::Cpu::Model::kMeasured : scenario::Cpu::Model::kFree}};
  if (guest.unequal_uplink == guest.access && !json.value("has_upload", false)) {
    guest.unequal_uplink.reset();
  }
  if (json.contains("keep")) {
    guest.keep = json.at("keep").get<std::vector<std::string>>();
  }
  for (const Json& event : json.at("events")) {
    using Kind = scenario::GuestEvent::Kind;
    const auto kind = from_name<Kind>(event.at("kind"), kGuestEventNames);
    guest.events.push_back({instant_from(event.at("at_ns")), kind, event.value("ends_one", false),
                            event.contains("pick") ? index_from(event.at("pick"), run.picks.size()) : scenario::kNoPick,
                            kind == Kind::kSet || kind == Kind::kUnset
                                ? index_from(event.at("value"), run.changes.size())
                                : event.value("value", 0U),
                            cued_from(event, run)});
    if (event.contains("occurrence")) {
      guest.events.back().occurrence = index_from(event.at("occurrence"), run.occurrences.size());
    }
    if (kind == Kind::kExec) {
      guest.events.back().value = guest.processes.size();
      guest.processes.push_back({.arguments = event.at("command"), .role = scenario::Process::Role::kExec});
    }
    if (kind == Kind::kRenew) {
      guest.events.back().value = guest.renewals.size();
      guest.renewals.push_back({.text = event.at("text")});
    }
    require(kind != Kind::kCorrupt || guest.events.back().value < run.corruptions.size(), "a corruption is not there");
  }
  for (const Json& address : json.value("later_addresses", Json::array())) {
    guest.later_addresses.push_back({inet_network(address.get<std::string>().c_str())});
  }
  for (const Json& name : json.value("disks", Json::array())) {
    guest.disks.push_back({.name = name});
  }
  if (json.value("restarts", false)) {
    guest.processes.push_back({.restart = {scenario::Restart::Policy::kAlways}});
  }
  if (json.contains("fastest_access")) {
    guest.fastest_access = spec_from(json.at("fastest_access"));
  }
  return guest;
}

template <class T>
Json array_of(const std::vector<T>& items) {
  Json array = Json::array();
  for (const T& item : items) {
    array.push_back(to_json(item));
  }
  return array;
}

Json to_json(const scenario::CuedLinks& cued) {
  Json json{{"links", cued.links}};
  for (const scenario::CuedLinks::Track& track : cued.tracks) {
    Json& added = json["tracks"].emplace_back();
    add_cue({track.cue}, added);
    for (const Duration step : track.steps) {
      added["steps_ns"].push_back(step.count());
    }
  }
  for (const scenario::CuedLinks::State& state : cued.states) {
    json["states"].push_back({{"specs", state.specs}, {"next", state.next}});
  }
  return json;
}

scenario::CuedLinks cued_links_from(const Json& json, const Network& network, const Scenario& run) {
  scenario::CuedLinks cued{indexes_from(json.at("links"), network.links.size())};
  for (const Json& track : json.at("tracks")) {
    cued.tracks.push_back({cued_from(track, run).cue});
    std::ranges::transform(track.at("steps_ns"), std::back_inserter(cued.tracks.back().steps), duration_from);
  }
  for (const Json& state : json.at("states")) {
    cued.states.push_back({indexes_from(state.at("specs"), network.specs.size()),
                           indexes_from(state.at("next"), json.at("states").size())});
    require(state.at("specs").size() == cued.links.size() && state.at("next").size() == cued.tracks.size(),
            "a state of the links is not whole");
  }
  require(!cued.states.empty(), "the links have no state");
  return cued;
}

Json network_json(const Network& network) {
  std::vector<uint32_t> links;
  for (const auto& link : network.links) {
    links.insert(links.end(), {link.a, link.b, link.spec});
  }
  Json changes = Json::array();
  for (const auto& change : network.changes) {
    changes.push_back({{"at_ns", to_ns(change.at)}, {"link", change.link}, {"spec", change.spec}});
  }
  Json partitions = Json::array();
  for (const auto& partition : network.partitions) {
    partitions.push_back({{"from_ns", to_ns(partition.from)},
                          {"until_ns", to_ns(partition.until)},
                          {"sides", partition.sides},
                          {"one_way", partition.one_way}});
    add_cue(partition.cued, partitions.back());
    if (partition.length != kForever) {
      partitions.back()["length_ns"] = partition.length.count();
    }
    for (const auto [first, last] : partition.ports) {
      partitions.back()["ports"].push_back({first, last});
    }
    if (!partition.picked.empty()) {
      partitions.back()["picked"] = partition.picked;
    }
  }
  Json json{{"routers", network.routers}, {"specs", array_of(network.specs)}};
  json["links"] = links;
  json["changes"] = std::move(changes);
  json["partitions"] = std::move(partitions);
  if (!network.container_networks.empty()) {
    json["container_networks"] = network.container_networks;
  }
  if (network.mtu != kEthernetMtu) {
    json["mtu"] = network.mtu;
  }
  if (!network.cued_links.links.empty()) {
    json["cued_links"] = to_json(network.cued_links);
  }
  if (network.reconverge != Network{}.reconverge) {
    json["reconverge_ns"] = network.reconverge.count();
  }
  for (const auto& [spec, both] : network.directions) {
    json["directions"].push_back({spec, both.first, both.second});
  }
  for (const scenario::BackgroundLoad& load : network.background) {
    json["background"].push_back({{"port", load.port},
                                  {"from_ns", to_ns(load.from)},
                                  {"until_ns", to_ns(load.until)},
                                  {"bits_per_second", load.rate.bits_per_second}});
    if (load.came_from != scenario::BackgroundLoad::kStartsHere) {
      json["background"].back()["came_from"] = load.came_from;
    }
    if (!load.spacers.empty()) {
      json["background"].back()["spacers"] = load.spacers;
    }
    if (load.spaced_by != scenario::BackgroundLoad::kStartsHere) {
      json["background"].back()["spaced_by"] = load.spaced_by;
    }
  }
  return json;
}

Network network_from(const std::string& text, const Scenario& run) {
  const auto [links, rest] = split_off_numbers(text, "links");
  const Json json = parse_versioned(rest);
  require(json.at("links") == Json::array() && links.size() % 3 == 0, "its links are no list of three numbers each");
  Network network{.routers = json.at("routers")};
  const size_t routers = network.routers.size();
  require(std::ranges::all_of(run.guests, [&](const auto& guest) { return guest.router < routers; }),
          "a guest's router is not there");
  for (const scenario::Occurrence& occurrence : run.occurrences) {
    require(std::ranges::all_of(occurrence.router_change.routers, [&](uint32_t router) { return router < routers; }),
            "an event's router is not there");
  }
  for (const Json& spec : json.at("specs")) {
    network.specs.push_back(spec_from(spec));
  }
  network.mtu = json.value("mtu", network.mtu);
  network.reconverge = duration_from(json.value("reconverge_ns", Json(network.reconverge.count())));
  for (const Json& entry : json.value("directions", Json::array())) {
    const auto spec = [&](size_t place) { return index_from(entry.at(place), network.specs.size()); };
    network.directions[spec(0)] = {spec(1), spec(2)};
  }
  for (const Json& load : json.value("background", Json::array())) {
    network.background.push_back({load.at("port"),
                                  instant_from(load.at("from_ns")),
                                  instant_from(load.at("until_ns")),
                                  {load.at("bits_per_second")}});
    if (load.contains("spacers")) {
      network.background.back().spacers = indexes_from(load.at("spacers"), links.size() / 3 * 2);
    }
    if (load.contains("spaced_by")) {
      network.background.back().spaced_by = index_from(load.at("spaced_by"), links.size() / 3 * 2);
    }
    if (load.contains("came_from")) {
      network.background.back().came_from = index_from(load.at("came_from"), links.size() / 3 * 2);
    }
  }
  network.links.reserve(links.size() / 3);
  for (size_t at = 0; at < links.size(); at += 3) {
    network.links.push_back({index_below(links[at], routers), index_below(links[at + 1], routers),
                             index_below(links[at + 2], network.specs.size())});
  }
  for (const Json& change : json.at("changes")) {
    network.changes.push_back({instant_from(change.at("at_ns")), index_from(change.at("link"), network.links.size()),
                               index_from(change.at("spec"), network.specs.size())});
  }
  for (const Json& partition : json.at("partitions")) {
    network.partitions.push_back({instant_from(partition.at("from_ns")), instant_from(partition.at("until_ns")),
                                  partition.at("sides"), partition.at("one_way")});
    scenario::Partition& added = network.partitions.back();
    added.cued = cued_from(partition, run);
    added.length = partition.contains("length_ns") ? duration_from(partition.at("length_ns")) : kForever;
    for (const Json& range : partition.value("ports", Json::array())) {
      added.ports.push_back({range.at(0), range.at(1)});
    }
    for (const auto& side : added.sides) {
      require(std::ranges::all_of(side, [&](GuestId guest) { return guest < run.guests.size(); }),
              "a partition's guest is not there");
    }
    for (const Json& pick : partition.value("picked", Json::array())) {
      added.picked.emplace_back(index_from(pick.at(0), run.picks.size()), index_from(pick.at(1), added.sides.size()));
    }
  }
  if (json.contains("container_networks")) {
    json.at("container_networks").get_to(network.container_networks);
    require(network.container_networks.size() == run.guests.size(), "containers' networks are not those of its guests");
  }
  if (json.contains("cued_links")) {
    network.cued_links = cued_links_from(json.at("cued_links"), network, run);
  }
  return network;
}

// What events refer to. A run that has none of it leaves the keys out.
void add_picks_and_changes(const Scenario& scenario, Json& json) {
  for (const scenario::Watch& watch : scenario.watches) {
    json["watches"].push_back({{"pattern", watch.pattern}, {"among", watch.among}});
  }
  for (const scenario::Pick& pick : scenario.picks) {
    json["picks"].push_back({{"at_ns", to_ns(pick.at)}, {"watch", pick.watch}});
    add_cue(pick.cued, json["picks"].back());
    if (pick.first_of_event != scenario::kNoPick) {
      json["picks"].back().update({{"first_of_event", pick.first_of_event}, {"named", pick.named}});
    }
  }
  for (const scenario::Sign& sign : scenario.signs) {
    json["signs"].push_back({{"kind", kSignNames.at(static_cast<size_t>(sign.kind))}, {"guest", sign.guest}});
    if (sign.watch != scenario::Sign::kNoWatch) {
      json["signs"].back()["watch"] = sign.watch;
    }
  }
  for (const scenario::Cue& cue : scenario.cues) {
    json["cues"].push_back({{"signs", cue.signs}, {"text", cue.text}});
  }
  for (const scenario::Corruption& corruption : scenario.corruptions) {
    json["corruptions"].push_back({{"files", corruption.files}, {"bits", corruption.bits}});
  }
  for (const scenario::Occurrence& occurrence : scenario.occurrences) {
    json["occurrences"].push_back({{"at_ns", to_ns(occurrence.at)},
                                   {"action", occurrence.action},
                                   {"picks", occurrence.picks},
                                   {"held_already", occurrence.held_already}});
    add_cue(occurrence.cued, json["occurrences"].back());
    if (const scenario::RouterChange& change = occurrence.router_change; !change.routers.empty()) {
      json["occurrences"].back().update({{"routers", change.routers}, {"down", change.down}});
      if (change.length != kForever) {
        json["occurrences"].back()["length_ns"] = change.length.count();
      }
    }
  }
  for (const scenario::SettingsChange& change : scenario.changes) {
    json["changes"].push_back({{"text", change.text},
                               {"keys", change.keys},
                               {"downlink", to_json(change.values.downlink)},
                               {"uplink", to_json(change.values.uplink)}});
  }
}

void read_picks_and_changes(const Json& json, size_t guests, Scenario& run) {
  for (const Json& watch : json.value("watches", Json::array())) {
    run.watches.push_back({watch.at("pattern"), indexes_from(watch.at("among"), guests)});
  }
  for (const Json& sign : json.value("signs", Json::array())) {
    run.signs.push_back(
        {from_name<scenario::Sign::Kind>(sign.at("kind"), kSignNames), index_from(sign.at("guest"), guests),
         sign.contains("watch") ? index_from(sign.at("watch"), run.watches.size()) : scenario::Sign::kNoWatch});
    require(sign.contains("watch") || run.signs.back().kind != scenario::Sign::Kind::kPrinted, "a sign has no pattern");
  }
  for (const Json& cue : json.value("cues", Json::array())) {
    run.cues.push_back({indexes_from(cue.at("signs"), run.signs.size()), cue.at("text")});
  }
  for (const Json& corruption : json.value("corruptions", Json::array())) {
    run.corruptions.push_back({corruption.at("files"), corruption.at("bits")});
  }
  for (const Json& pick : json.value("picks", Json::array())) {
    run.picks.push_back(
        {instant_from(pick.at("at_ns")), index_from(pick.at("watch"), run.watches.size()), cued_from(pick, run)});
    if (pick.contains("first_of_event")) {
      run.picks.back().first_of_event = index_from(pick.at("first_of_event"), run.picks.size());
      run.picks.back().named = pick.at("named").get<std::vector<GuestId>>();
    }
  }
  for (const Json& occurrence : json.value("occurrences", Json::array())) {
    run.occurrences.push_back({instant_from(occurrence.at("at_ns")), cued_from(occurrence, run),
                               occurrence.at("action"), indexes_from(occurrence.at("picks"), run.picks.size()),
                               indexes_from(occurrence.at("held_already"), guests)});
    if (occurrence.contains("routers")) {
      run.occurrences.back().router_change = {
          occurrence.at("routers"), occurrence.at("down"),
          occurrence.contains("length_ns") ? duration_from(occurrence.at("length_ns")) : kForever};
    }
  }
  for (const Json& change : json.value("changes", Json::array())) {
    run.changes.push_back({change.at("keys"),
                           {.downlink = spec_from(change.at("downlink")), .uplink = spec_from(change.at("uplink"))},
                           change.at("text")});
  }
}

scenario::Metric metric_from(const std::string& name, const Json& rules, size_t guests) {
  const auto rule = rules.find(name);
  if (rule == rules.end()) {
    return {name};
  }
  return {name, rule->at("match"), from_name<scenario::Metric::Reduction>(rule->at("reduce"), kReductions),
          !rule->contains("from"), indexes_from(rule->value("from", Json::array()), guests)};
}

// See json_list.h. The keys stay in order of name.
std::string with_guests(const Json& run, const std::vector<scenario::Guest>& guests) {
  std::vector<std::string> items(guests.size());
  for_each_of_many(guests.size(), [&](GuestId guest) { items[guest] = compact_text(to_json(guests[guest])); });
  std::set<std::string> members{fmt::format(R"("guests":[{}])", fmt::join(items, ","))};
  for (const auto& [key, value] : run.items()) {
    members.insert(fmt::format(R"("{}":{})", key, compact_text(value)));
  }
  return fmt::format("{{{}}}\n", fmt::join(members, ","));
}

std::vector<scenario::Guest> guests_from(const std::vector<std::string_view>& items, const Scenario& run,
                                         const ChooseGuests& choose) {
  std::vector<scenario::Guest> guests(items.size());
  std::vector<bool> chosen;
  // Otherwise what happens to one guest may depend on any other.
  if (choose && run.picks.empty() && run.cues.empty()) {
    for (GuestId guest = 0; guest < guests.size(); ++guest) {
      guests[guest].name = plain_text_in(items[guest], "name");
      guests[guest].group = plain_text_in(items[guest], "group");
    }
    chosen = choose(guests);
  }
  for_each_of_many(guests.size(), [&](GuestId guest) {
    if (chosen.empty() || chosen[guest]) {
      guests[guest] = guest_from(Json::parse(items[guest]), run);
    }
  });
  // Each names a folder.
  require(std::ranges::all_of(guests, is_file_name, &scenario::Guest::name), "a guest's name is a path");
  return guests;
}

// A folder that is opened again keeps its files, which are on disk already.
void write_if_changed(const std::filesystem::path& path, ByteView contents) {
  if (!std::filesystem::exists(path) || read_file(path) != as_text(contents)) {
    replace_file(path, contents);
  }
}

}  // namespace

bool may_restart(const Scenario& scenario) { return std::ranges::any_of(scenario.guests, has_restart); }

void describe_run(const std::filesystem::path& results, const Scenario& scenario, RecordsManifest& manifest) {
  Json run{{"duration_ns", scenario.duration.count()}, {"seed", scenario.seed},
           {"window_ns", scenario.window.count()},     {"trace", kTraceLevels.at(static_cast<size_t>(scenario.trace))},
           {"epoch_seconds", scenario.epoch_seconds},  {"format", kFormatVersion}};
  if (scenario.fault_seed != scenario.seed) {
    run["fault_seed"] = scenario.fault_seed;
  }
  add_picks_and_changes(scenario, run);
  for (const scenario::Metric& metric : scenario.metrics) {
    run["metrics"].push_back(metric.name);
    Json& rule = run["metric_rules"][metric.name] = {{"match", metric.pattern},
                                                     {"reduce", kReductions.at(static_cast<size_t>(metric.reduction))}};
    if (!metric.from_all) {
      rule["from"] = metric.from;
    }
  }
  const std::string text = with_guests(run, scenario.guests);
  write_if_changed(records_folder(results) / "run.json", as_view(text));
  manifest.run_checksum = hash64(as_view(text));
  manifest.network_checksum =
      write_json_file(records_folder(results) / "network.json", network_json(scenario.network), write_if_changed);
}

Scenario read_run(const std::filesystem::path& results, const RecordsManifest& manifest, const ChooseGuests& choose) {
  return read_checked_text(records_folder(results) / "run.json", manifest.run_checksum, [&](const std::string& text) {
    const auto [guests, rest] = split_off_list(text, "guests");
    const Json json = parse_versioned(rest);
    require(json.at("guests") == Json::array(), "its guests are no list of objects");
    Scenario run{.duration = duration_from(json.at("duration_ns")),
                 .seed = json.at("seed"),
                 .fault_seed = json.value("fault_seed", json.at("seed")),
                 .window = duration_from(json.at("window_ns")),
                 .trace = from_name<scenario::TraceLevel>(json.at("trace"), kTraceLevels),
                 .epoch_seconds = json.at("epoch_seconds")};
    read_picks_and_changes(json, guests.size(), run);
    for (const Json& name : json.value("metrics", Json::array())) {
      run.metrics.push_back(metric_from(name, json.value("metric_rules", Json::object()), guests.size()));
    }
    run.guests = guests_from(guests, run, choose);
    return run;
  });
}

void read_network(const std::filesystem::path& results, const RecordsManifest& manifest, Scenario& run) {
  run.network = read_checked_text(records_folder(results) / "network.json", manifest.network_checksum,
                                  [&](const std::string& text) { return network_from(text, run); });
}

}  // namespace simclock::records
