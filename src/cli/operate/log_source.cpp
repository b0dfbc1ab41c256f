#include "cli/operate/log_source.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <ranges>
#include <thread>

#include "bundle/names_file.h"
#include "cli/operate/stopped_node.h"
#include "core/base/names.h"
#include "core/service/read/cursor.h"
#include "core/service/read/incidents.h"
#include "core/service/read/saved_reader.h"
#include "core/service/read/shared_past.h"
#include "daemon/api/target_words.h"
#include "daemon/host/batch_verifier.h"
#include "daemon/http/url.h"

namespace emberline {
namespace {

constexpr std::chrono::milliseconds reconnect_interval{500};
// A node that has just started in a working mesh, and has little to fetch, needs less.
constexpr std::chrono::seconds catch_up_patience{15};
constexpr std::chrono::seconds evidence_patience{25};  // an idle mesh renews that at most every 10 s
constexpr std::chrono::milliseconds saving_interval{50};
constexpr std::size_t entries_per_check = 1024;

// Moves `range` past each entry that it hands over. To one who `can_wait`, a node that still fetches what was
// asked for is out of reach.
void read_once(const NodeTarget& node, LogRange& range, bool can_wait,
               const std::function<void(const LogLine&)>& on_entry) {
    std::string target =
        fmt::format("/v1/log?mesh={}&follow={}", url_encoded(range.mesh.value()), range.follow);
    target += range.stale ? "&stale" : "";
    target += range.with_record ? "&record" : "";
    target += range.from ? fmt::format("&from={}", *range.from) : "";
    target += range.after_hash ? "&after_hash=" + hex_name(*range.after_hash) : "";
    target += range.limit ? fmt::format("&limit={}", *range.limit) : "";
    target += range.tail ? fmt::format("&tail={}", *range.tail) : "";
    target += range.target ? "&target=" + url_encoded(*range.target) : "";
    target += range.subject ? "&subject=" + url_encoded(*range.subject) : "";
    // Such an answer begins with its first entry, which may take a scan of the whole log.
    const bool may_scan = !range.follow && (range.target || range.subject);
    std::optional<std::chrono::seconds> patience;
    if (!may_scan) {
        patience = answer_patience;
    }
    const ApiReply reply =
        call_node(node.address(), {.target = target, .patience = patience, .follows = range.follow},
                  [&](std::string_view text) {
                      const LogLine line = parse_log_line(text);
                      on_entry(line);
                      range.from = line.entry.index + 1;
                      range.after_hash = line.entry.hash;
                      range.tail.reset();
                      return !range.limit || --*range.limit > 0;
                  });
    if (reply.is_refusal("other_history") || reply.is_refusal("behind_cursor")) {
        throw CommandFailure(
            ExitCode::negative,
            fmt::format("this node no longer has entry {} as it was shown: it has given that "
                        "history up, so read its log afresh",
                        range.from.value() - 1));
    }
    if (can_wait && (reply.is_refusal("catching_up") || reply.is_refusal("refilling"))) {
        throw CommandFailure(ExitCode::unreachable, reply.problem());
    }
    if (reply.is_refusal("catching_up")) {
        throw CommandFailure(ExitCode::negative, reply.problem() + ", or add --stale to read what it has");
    }
    if (!reply.ok()) {
        fail_with(reply);
    }
}

// Puts the index at which the tail began in its place, so that what has come since is not cut to a tail.
void pin_tail(const NodeTarget& node, LogRange& range, const LogExtent& extent) {
    const LogIndex first = range.from.value_or(extent.first);
    const std::uint64_t count = std::min(range.tail.value(), extent.delivered);
    LogIndex start = extent.delivered + 1 - count;
    if (count > 0 && (range.target || range.subject)) {
        LogRange search{.from = range.from,
                        .mesh = range.mesh,
                        .stale = true,
                        .target = range.target,
                        .subject = range.subject};
        std::vector<LogIndex> matches;
        read_once(node, search, true, [&](const LogLine& line) {
            if (line.entry.index <= extent.delivered) {
                matches.push_back(line.entry.index);
            }
        });
        start = matches.size() > count ? matches[matches.size() - count] : first;
    }
    range.from = std::max(first, start);
    range.tail.reset();
}

// A follower keeps to its unit, though the name may pass to another.
std::optional<std::string> lasting_target(const NodeTarget& node, const LogRange& range) {
    if (!range.follow || !range.target) {
        return range.target;
    }
    const std::vector<NodeId> ids = read_directory(node).called(*range.target);
    return ids.size() == 1 ? std::to_string(fmt::underlying(ids.front())) : range.target;
}

std::optional<LogHash> hash_in(const nlohmann::json& text) {
    const std::optional<Cursor> cursor =
        text.is_string() ? parse_cursor(text.get<std::string>()) : std::nullopt;
    return cursor ? std::optional{cursor->hash} : std::nullopt;
}

// A follower that begins at the end has no line of its own to know its history by.
void begin_at_end(LogRange& range, const nlohmann::json& status) {
    range.from = status.at("delivered").get<LogIndex>() + 1;
    range.after_hash = hash_in(status.at("cursor"));
    range.tail.reset();
}

void skip_earlier_incidents(LogRange& range, LogExtent& extent,
                            const std::function<std::optional<LogHash>()>& hash) {
    if (range.of_this_incident && !range.from && extent.incident_began_at >= extent.first) {
        extent.skipped = extent.incident_began_at;
        range.from = extent.skipped + 1;
        range.after_hash = hash();
    }
}

// A follower may put an index in its tail's place, and the node refuses only a tail.
void require_known_end(const LogRange& range, const LogExtent& extent) {
    if (range.follow && range.tail && !range.stale && !extent.is_caught_up) {
        throw CommandFailure(ExitCode::negative,
                             "this node has not caught up since it started, so it cannot tell where the log "
                             "ends; ask again shortly, or add --stale to read what it has");
    }
}

// Through a proxy, an answer that was cut short may end like any other.
void require_whole_answer(const LogRange& rest, const LogExtent& extent) {
    const bool lacks_entries = !rest.target && !rest.subject && rest.tail != 0U &&
                               rest.from.value_or(extent.first) <= extent.delivered;
    if (rest.limit != 0U && (rest.follow || lacks_entries)) {
        throw CommandFailure(ExitCode::unreachable, "the node's answer ended too soon");
    }
}

// Gives the node's status, once it has caught up or has had the time to.
nlohmann::json await_catch_up(const NodeTarget& node, Output& output) {
    nlohmann::json status = node.ask("GET", "/v1/status");
    const auto tries_max = slowdown_in(status) * catch_up_patience / reconnect_interval;
    for (auto tries = tries_max; tries > 0 && !status.value("caught_up", true); --tries) {
        if (tries == tries_max) {
            output.note("Waiting for the node to catch up.");
        }
        std::this_thread::sleep_for(reconnect_interval);
        status = node.ask("GET", "/v1/status");
    }
    return status;
}

bool needs_wait(const LogRange& range) {
    return (!range.follow || range.tail) && !range.stale && !range.has_awaited_node;
}

// A part of the log must not pass for the whole.
void note_what_is_missing(const LogExtent& extent, const LogRange& range, Output& output) {
    if (extent.skipped > 0 && !range.is_quiet) {
        output.note(fmt::format("This incident began after index {}. For earlier entries, add --all.",
                                extent.skipped));
    } else if (extent.first > 1 && !range.from) {
        output.note(
            fmt::format("This node was started at index {}, and lacks all earlier entries.", extent.first));
    }
    if (extent.is_out_of_touch && extent.is_caught_up && !range.follow) {
        output.note("This node is out of touch with the order, so its log may end too soon.");
    }
    if (extent.is_salvaged) {
        output.note("This data folder has been damaged. These entries are whole, but it may have had more.");
    }
    if (extent.known > extent.delivered) {
        output.note(
            fmt::format("This node {}: it has the log through index {}, of at least {}.",
                        extent.is_refilling ? "is still refilling" : "has not delivered all that it knows of",
                        extent.delivered, extent.known));
    }
}

// A node cannot tell a cut from absent voters or consoles. A shorter pause is a change of view.
bool is_out_of_touch(const nlohmann::json& status) {
    const nlohmann::json pause = status.value("pause", nlohmann::json{});
    return pause.is_object() && pause.at("cause") != "not_admitted" &&
           (status.value("cut_off", false) ||
            pause.at("for_s") >= slowdown_in(status) * catch_up_patience.count());
}

LogExtent extent_in(const nlohmann::json& status) {
    return {.node = status.at("node"),
            .first = status.at("first_index"),
            .delivered = status.at("delivered"),
            .incident_began_at = status.value("incident_began_at", LogIndex{0}),
            .known = status.at("newest_index"),
            .is_refilling = status.at("entries_missing") > 0,
            .is_console = status.at("role") == "console",
            .is_caught_up = status.value("caught_up", true),
            .is_out_of_touch = is_out_of_touch(status),
            .is_running = true,
            .stamp_s = status.value("stamp_s", 0.0)};
}

LogExtent extent_of(const SavedLog& log, const NodeConfig& config, const Records& records) {
    WriteQueue unsaved;
    return {.node = config.id,
            .first = log.first_index(),
            .delivered = log.delivered(),
            .incident_began_at = Incidents{config, records, unsaved}.began_at(log.delivered()),
            .known = log.newest(),
            .is_refilling = true,
            .is_console = config.role == Role::console,
            .is_salvaged = log.is_salvaged(),
            .stamp_s = std::chrono::duration<double>{Pace{config.radio}.real(stamp_tick)}.count()};
}

// A busy node is always a write behind what it knows. One that cannot write stays behind.
LogExtent await_saving(const NodeTarget& node, nlohmann::json status) {
    LogExtent extent = extent_in(status);
    const auto is_saving = [&] {
        return extent.delivered < extent.known && !extent.is_refilling &&
               status.at("disk_failing") == false && status.at("halted") == false;
    };
    for (auto tries = catch_up_patience / saving_interval; tries > 0 && is_saving(); --tries) {
        std::this_thread::sleep_for(saving_interval);
        status = node.ask("GET", "/v1/status");
        extent.delivered = status.at("delivered");
    }
    return extent;
}

// The entries before a damaged one are still handed over. Gives that damage.
std::exception_ptr read_checked(SavedReader& reader, auto indexes,
                                const std::function<void(service::Delivery)>& on_entry) {
    BatchVerifier verifier;
    std::exception_ptr damage;
    for (auto next = indexes.begin(); next != indexes.end() && !damage;) {
        std::vector<service::Delivery> batch;
        try {
            for (; next != indexes.end() && batch.size() < entries_per_check; ++next) {
                batch.push_back(reader.read(*next));
            }
        } catch (const InputError&) {
            damage = std::current_exception();
        }
        verifier.settle(batch);
        for (service::Delivery& delivery : batch) {
            on_entry(std::move(delivery));
        }
    }
    return damage;
}

LogExtent read_saved_log(StoppedNode& folder, LogRange range, Output& output, const EntryHandler& on_entry) {
    const NodeConfig& config = folder.bundle.config;
    if (range.mesh && *range.mesh != hex_name(config.mesh)) {
        throw InputError(
            fmt::format("that log is of mesh {}, not {}", hex_name(config.mesh), in_quotes(*range.mesh)));
    }
    const Recovered recovered = folder.store.recover();
    SavedLog log{config, recovered, folder.store};
    SavedReader reader{config, recovered.records, log};
    LogExtent extent = extent_of(log, config, recovered.records);
    skip_earlier_incidents(range, extent, [&] { return log.entry(extent.skipped).hash; });
    const LogIndex first = range.from.value_or(log.first_index());
    if (first < log.first_index()) {
        throw InputError(
            fmt::format("that node was started at index {}, and has no entry {}", log.first_index(), first));
    }
    note_what_is_missing(extent, range, output);
    const Logbook* const logbook = range.with_record ? &folder.logbook(log.roster()) : nullptr;
    const LogIndex last = log.delivered();
    WriteQueue unsaved;
    if (range.after_hash ? first - 1 > last || log.entry(first - 1).hash != range.after_hash
                         : range.from && !SharedPast{recovered.records, unsaved}.includes(first - 1)) {
        throw CommandFailure(ExitCode::negative,
                             fmt::format("that node may have another entry {} than was shown", first - 1));
    }
    const auto hand_over = [&](const auto& indexes) {
        LogIndex handed = first - 1;
        const auto limit = static_cast<std::int64_t>(std::min(range.limit.value_or(last), last));
        const std::exception_ptr damage =
            read_checked(reader, indexes | std::views::take(limit), [&](service::Delivery delivery) {
                LogLine line{.mesh = config.mesh, .freshness = delivery.freshness};
                line.entry = std::move(delivery).settle();
                if (logbook != nullptr) {
                    line.record = logbook->record_of(line.entry);
                }
                on_entry(line, last);
                handed = line.entry.index;
            });
        if (damage && !range.ends_at_damage) {
            std::rethrow_exception(damage);
        }
        if (damage) {
            extent.delivered = handed;
            extent.is_salvaged = true;
            output.note(fmt::format("This log is damaged after entry {}, of {}.", handed, last));
        }
    };
    const std::uint64_t count = std::min(range.tail.value_or(last), last);
    if (const EntryFilter filter = parse_filter(range.target, range.subject, log.roster());
        filter.is_empty()) {
        hand_over(std::views::iota(std::clamp(first, last + 1 - count, last + 1), last + 1));
    } else {
        EntrySearch search{filter, first, last, count};
        search.stop_at_oldest(range.tail ? 0 : range.limit.value_or(0));
        log.finish(search);
        hand_over(search.found() | std::views::reverse);
    }
    return extent;
}

std::unique_ptr<StoppedNode> open_used_folder(const std::filesystem::path& bundle,
                                              const std::filesystem::path& data) {
    auto folder = std::filesystem::exists(data) ? std::make_unique<StoppedNode>(bundle, data) : nullptr;
    if (!folder || folder->store.is_blank()) {
        throw InputError(fmt::format("no node has saved anything in {}", data.string()));
    }
    return folder;
}

}  // namespace

LogExtent log_extent(const NodeTarget& node) {
    if (!node.bundle()) {
        return extent_in(node.ask("GET", "/v1/status"));
    }
    StoppedNode folder{*node.bundle(), node.data()};
    const NodeConfig& config = folder.bundle.config;
    const Recovered recovered = folder.store.recover();
    return extent_of(SavedLog{config, recovered, folder.store}, config, recovered.records);
}

FormerRoster read_past_zones(const NodeTarget& node, LogIndex through) {
    if (!node.bundle()) {
        return former_roster_from_json(node.ask("GET", "/v1/orders").at("past"));
    }
    const auto folder = open_used_folder(*node.bundle(), node.data());
    return SavedLog{folder->bundle.config, folder->store.recover(), folder->store}.former_roster(through);
}

Directory read_directory(const NodeTarget& node) {
    if (node.bundle()) {
        const auto folder = open_used_folder(*node.bundle(), node.data());
        return SavedLog{folder->bundle.config, folder->store.recover(), folder->store}.roster().directory();
    }
    Directory directory;
    for (const nlohmann::json& unit : node.ask_lines("/v1/roster")) {
        directory.add(label_from_json(unit));
    }
    return directory;
}

// Mesh time can step, and a simulated medium can stand still, so neither clock is enough.
bool is_seen_current(const NodeTarget& node) {
    const auto began = std::chrono::steady_clock::now();
    std::optional<double> first_s;
    for (;; std::this_thread::sleep_for(saving_interval)) {
        const std::chrono::duration<double> waited = std::chrono::steady_clock::now() - began;
        const nlohmann::json status = node.ask("POST", "/v1/renew-evidence");
        if (const nlohmann::json& age = status.at("evidence_age_s"), &time = status.at("mesh_time");
            age.is_number() && time.is_number()) {
            const double mesh_s = time.get<double>() * status.at("stamp_s").get<double>();
            first_s = first_s.value_or(mesh_s);
            if (age <= std::min(waited.count(), mesh_s - *first_s)) {
                return true;
            }
        }
        if (is_out_of_touch(status) || status.at("halted") == true ||
            waited > slowdown_in(status) * evidence_patience) {
            return false;
        }
    }
}

void await_node(const NodeTarget& node, LogRange& range, Output& output) {
    if (!node.bundle() && needs_wait(range)) {
        std::ignore = await_catch_up(node, output);
        range.has_awaited_node = true;
    }
}

LogExtent read_log(const NodeTarget& node, LogRange range, Output& output, const EntryHandler& on_entry) {
    if (node.bundle()) {
        if (range.follow) {
            throw InputError("a stopped node's log cannot be followed; leave out --bundle");
        }
        return read_saved_log(*open_used_folder(*node.bundle(), node.data()), range, output, on_entry);
    }
    const nlohmann::json status =
        needs_wait(range) ? await_catch_up(node, output) : node.ask("GET", "/v1/status");
    LogExtent extent = range.follow ? extent_in(status) : await_saving(node, status);
    require_known_end(range, extent);
    extent.known =
        range.follow && !extent.is_refilling ? extent.delivered : extent.known;  // the rest follows
    skip_earlier_incidents(range, extent, [&] { return hash_in(status.at("incident_cursor")); });
    note_what_is_missing(extent, range, output);
    range.mesh = range.mesh.value_or(status.at("mesh").get<std::string>());
    const std::optional<std::string> target = lasting_target(node, range);
    for (bool told = false, is_again = false;; std::this_thread::sleep_for(reconnect_interval)) {
        try {
            const bool has_tried = std::exchange(is_again, true);
            if (range.follow && range.tail == 0U && range.from.value_or(extent.first) <= extent.delivered) {
                begin_at_end(range, status);
            } else if (range.tail && has_tried) {
                pin_tail(node, range, extent);
            }
            read_once(node, range, range.follow && range.after_hash, [&](const LogLine& line) {
                told = false;
                on_entry(line, extent.delivered);
            });
            require_whole_answer(range, extent);
            return extent;
        } catch (const CommandFailure& failure) {
            if (!range.follow || failure.code() != ExitCode::unreachable) {
                throw;
            }
            range.target = target;
            if (!std::exchange(told, true)) {
                output.note(printable(failure.what()) + "; waiting for the node to come back");
            }
        }
    }
}

}  // namespace emberline
