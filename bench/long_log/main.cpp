// Two commands, so that the restart is measured in a process that has never held the log.
#include <fmt/core.h>
#include <sys/resource.h>

#include <nlohmann/json.hpp>

#include "bundle/bundle.h"
#include "cli/frame/command.h"
#include "core/base/require.h"
#include "core/entry/command_body.h"
#include "core/entry/try_tag.h"
#include "core/node.h"
#include "core/replica/log/recovery.h"
#include "core/service/command/judged_log.h"
#include "daemon/logbook/logbook.h"
#include "store/store.h"

namespace emberline {
namespace {

using Clock = std::chrono::steady_clock;

constexpr LogIndex incident_entries = 2'600'000;  // 72 hours at 10 a second
constexpr std::size_t payload_bytes = 200;
constexpr Stamp stamps_per_entry = 11;
constexpr LogIndex entries_per_write = 1000;
constexpr int reads = 10'000;

struct Options {
    std::filesystem::path folder;
    LogIndex entries = incident_entries;
    std::optional<std::filesystem::path> bundle;
    bool ends_with_late_list = false;
};

NodeConfig relay_config() {
    return {.id = NodeId{2}, .mesh = MeshId{1}, .founders = {{NodeId{1}, BootId{1}}}};
}

// One in four goes to a unit, and one in a thousand each to a zone or is about one of a hundred subjects.
void address(Entry& entry, const Directory& directory, Random& random) {
    constexpr std::uint64_t subjects = 100;
    const UnitLabel& unit = directory.units[random.below(directory.units.size())];
    if (const std::uint64_t lot = random.below(1000); lot < 250) {
        entry.targets = {unit.id};
    } else if (lot == 250 && !unit.zones.empty()) {
        entry.zone = ZoneAddress{unit.zones.front(), 1};
    } else if (lot == 251) {
        entry.subject = fmt::format("sector-{}", random.below(subjects));
    }
}

// A queue of commands to the zone north, and then one with no start to 256 units that it lacks.
void address_for_late_list(Entry& entry, LogIndex index, LogIndex last) {
    constexpr LogIndex queue = 300;
    constexpr std::size_t first_target = 3;
    const Stamp given = static_cast<Stamp>(index - std::min(index, queue)) * stamps_per_entry;
    entry.stamp = static_cast<Stamp>(index) * stamps_per_entry;
    entry.topic = gate_topic;
    entry.span = Span{index < last ? std::optional{given} : std::nullopt, given};
    if (index < last) {
        entry.zone = ZoneAddress{"north", 1};
        entry.giver = Giver{.name = 1, .count = static_cast<std::uint32_t>(index)};
    }
    for (std::size_t unit = 0; index == last && unit < targets_max; ++unit) {
        entry.targets.push_back(static_cast<NodeId>(first_target + unit));
    }
}

double milliseconds_since(Clock::time_point start) {
    return std::chrono::duration<double, std::milli>(Clock::now() - start).count();
}

void save(Log& log, WriteQueue& writes, Store& store) {
    for (log.step(); const std::optional<WriteBatch> batch = writes.take_batch(); log.step()) {
        store.write(*batch);
        writes.on_durable(batch->id);
    }
}

// As if every entry were this console's own, with a receipt.
void fill_logbook(const Options& options, const NodeConfig& config) {
    Logbook logbook{options.folder, config};
    logbook.note(DayClock::Reading{.delivered = options.entries,
                                   .stamp_s = std::chrono::duration<double>{stamp_tick}.count()});
    for (LogIndex index = 1; index <= options.entries; ++index) {
        logbook.note(CommandUpdate{.index = index, .receipts = {{relay_config().id, ReceiptState::done}}});
        if (index % entries_per_write == 0 || index == options.entries) {
            const WriteBatch batch = logbook.unsaved();
            logbook.store().write(batch);
            logbook.on_saved(batch);
        }
    }
}

ExitCode fill(const Options& options, Output& output) {
    const NodeConfig config = options.bundle ? read_bundle(*options.bundle).config : relay_config();
    Store store{options.folder, config.mesh, config.id};
    Recovered recovered = store.recover();
    WriteQueue writes;
    Log log{recover_log(config, recovered, store, writes), store, writes};
    Random random{Seed{1}};
    for (LogIndex index = log.tip().index + 1; index <= options.entries; ++index) {
        Entry entry{.payload = Bytes(payload_bytes)};
        std::ranges::generate(entry.payload, [&] { return static_cast<std::uint8_t>(random.next()); });
        entry.retry_tag = packed(shortened({.hash = random.next(), .is_checked = true}));
        if (options.ends_with_late_list) {
            address_for_late_list(entry, index, options.entries);
        } else if (!config.directory.units.empty()) {
            address(entry, config.directory, random);
        }
        Draft draft = seal(entry);
        log.append(NodeId{1}, {.stamp = static_cast<Stamp>(index) * stamps_per_entry,
                               .kind = draft.kind,
                               .body = std::move(draft.body)});
        if (index % entries_per_write == 0) {
            save(log, writes, store);
            output.progress(static_cast<double>(index) / static_cast<double>(options.entries), "writing");
        }
    }
    save(log, writes, store);
    if (config.role == Role::console) {
        fill_logbook(options, config);
    }
    output.result({{"entries", log.delivered()}}, fmt::format("{} entries.", log.delivered()));
    return ExitCode::ok;
}

ExitCode restart(const Options& options, Output& output) {
    const NodeConfig config = relay_config();
    const Clock::time_point start = Clock::now();
    Store store{options.folder, config.mesh, config.id};
    Node node{config, store.recover(), store, Seed{1}, Instant{}};
    const LogIndex entries = node.status(Instant{}).delivered;
    const double restart_ms = milliseconds_since(start);
    if (entries == 0) {
        throw InputError("this folder has no log: fill it first");
    }

    Random random{Seed{1}};
    const Clock::time_point reading = Clock::now();
    for (int read = 0; read < reads; ++read) {
        require(std::holds_alternative<service::Delivery>(node.read({}, 1 + random.below(entries))),
                "every entry can be read");
    }
    const double read_ms = milliseconds_since(reading) / reads;

    std::uintmax_t bytes = 0;
    for (const auto& file : std::filesystem::directory_iterator{options.folder}) {
        bytes += file.file_size();
    }
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    output.result({{"entries", entries},
                   {"restart_ms", restart_ms},
                   {"read_ms", read_ms},
                   {"peak_memory_kib", usage.ru_maxrss},
                   {"bytes_per_entry", bytes / entries}},
                  fmt::format("{} entries: restart {:.1f} ms, a random read {:.3f} ms, peak memory {} KiB, "
                              "{} bytes on disk for each {}-byte command.",
                              entries, restart_ms, read_ms, usage.ru_maxrss, bytes / entries, payload_bytes));
    return ExitCode::ok;
}

void add_commands(Command program) {
    auto& options = program.state<Options>();
    Command filler = program.subcommand(
        {"fill", "Grow a relay's log.", "emberline-long-log fill out/long-log --entries 260000"});
    filler.option("DIR", options.folder, "The data folder").required();
    filler.option("--entries", options.entries, "The log's length");
    filler.option("--bundle", options.bundle,
                  "Fill this console's log instead, with commands to its named units");
    filler.flag("--late-list", options.ends_with_late_list,
                "Send all to one zone, and the last undated to a list");
    filler.on_run([&options](Output& output) { return fill(options, output); });

    Command restarter = program.subcommand(
        {"restart", "Time that relay's restart and reads.", "emberline-long-log restart out/long-log"});
    restarter.option("DIR", options.folder, "The data folder").required();
    restarter.on_run([&options](Output& output) { return restart(options, output); });
}

}  // namespace
}  // namespace emberline

int main(int argc, char** argv) {
    return emberline::run_program({.name = "emberline-long-log",
                                   .summary = "Measures what a long log costs a node.",
                                   .example = "emberline-long-log fill out/long-log\n"
                                              "emberline-long-log restart out/long-log"},
                                  emberline::add_commands, argc, argv);
}
