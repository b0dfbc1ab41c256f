#pragma once

#include <memory>

#include "core/base/require.h"
#include "core/entry/command_body.h"
#include "core/service/command/standings.h"
#include "core/service/console/console.h"
#include "core/service/receipt/receipt_desk.h"
#include "core/support/memory_disk.h"

namespace emberline {

// A log in which every unit is in every zone.
class RigPast final : public Past {
public:
    using Reader = std::function<std::optional<StoredEntry>(LogIndex)>;
    explicit RigPast(Reader read) : read_(std::move(read)) {}

    [[nodiscard]] LogIndex last_before(LogIndex index, StandingKey /*key*/) const override {
        return index - 1;
    }
    [[nodiscard]] std::optional<Entry> read(LogIndex index) const override {
        const std::optional<StoredEntry> stored = read_(index);
        return stored ? std::optional{open_entry(index, *stored)} : std::nullopt;
    }
    [[nodiscard]] std::optional<Stamp> stamp_bound(LogIndex /*index*/) const override { return {}; }
    [[nodiscard]] std::optional<bool> reaches(const Entry& entry, NodeId unit) const override {
        return entry.zone || std::ranges::count(entry.targets, unit) > 0;
    }
    [[nodiscard]] std::vector<NodeId> members(const Entry& entry) const override {
        std::vector<NodeId> units(entry.zone.value().size);
        std::ranges::generate(units, [id = 0]() mutable { return static_cast<NodeId>(++id); });
        return units;
    }
    [[nodiscard]] bool knows_all_members(const Entry& /*entry*/) const override { return true; }
    [[nodiscard]] bool begins_incident(const Entry& /*entry*/) const override { return false; }
    [[nodiscard]] std::uint64_t knowledge(LogIndex /*through*/) const override { return 0; }

private:
    Reader read_;
};

// A console and its disk, with the test in the place of ordering.
class ConsoleRig {
public:
    // Rigs that stand for copies of one console need different numbers.
    explicit ConsoleRig(std::uint64_t machine = 0, NodeId id = {}) : config{.id = id}, boots(machine << 32U) {
        boot();
    }

    // Whatever was not synced is lost.
    void boot(bool damaged = false) {
        console.reset();
        writes = std::make_unique<WriteQueue>();
        source.boot = BootId{++boots};
        if (damaged) {
            disk.entries.clear();  // a damaged node verifies its log again from the start
        }
        log.judged.index = log.tip.index = disk.entries.size();
        const auto read = [this](LogIndex index) {
            const Bytes* const unsaved = writes->find_entry(index);
            const std::optional<Bytes> bytes = unsaved != nullptr ? *unsaved : disk.read_entry(index);
            return bytes ? decode_stored(*bytes) : std::nullopt;
        };
        const auto hash_at = [read](LogIndex index) {
            const std::optional<StoredEntry> entry = read(index);
            return entry ? std::optional{entry->hash} : std::nullopt;
        };
        if (damaged) {
            std::erase_if(disk.records,
                          [](const auto& record) { return record.first.starts_with(try_page_prefix); });
        }
        repeats = std::make_unique<Repeats>(log, read, TryIndex{disk.records, *writes});
        OwnLog own{log, *repeats, read, inherited, hash_at, [this] { return withholds_entries; }};
        own.judge_standing = [read](Entry& entry) {
            const RigPast past{read};
            Standings{past}.judge(entry);
        };
        own.span_of = [this](Instant present, std::optional<Instant> from, Instant until, Instant) {
            const auto reading = [&](Instant then) { return source.stamp - (present - then) / stamp_tick; };
            Span span{from ? std::optional{reading(*from)} : std::nullopt, reading(until)};
            if (last_break) {
                span.on_clocks = {{ClockName{1}, span.start, span.end}, {ClockName{2}, span.start, span.end}};
                span.end = std::max(span.end, *last_break);
            }
            return span;
        };
        own.start_at = [this](Instant) { return committed_start; };
        console = std::make_unique<Console>(config.id, Recovered{disk.records, damaged}, std::move(own),
                                            *writes, Prover{config, trust}, Seed{boots});
    }

    void sync() {
        disk.sync(*writes);
        console->book().on_durable();
    }

    // All rigs are on one machine, which gives what has no other giver.
    SubmitResult offer(Submission submission) const {
        static std::uint32_t count = 0;
        submission.giver = submission.giver.value_or(Giver{.count = ++count});
        return console->submit(now, std::move(submission));
    }

    Ticket submit(Submission submission) {
        const Ticket ticket = offer(std::move(submission)).command.ticket;
        sync();
        return ticket;
    }

    void admit(std::optional<CommandId> last = {}) {
        ++source.admitted;
        queue().on_admitted(now, last);
        queue().on_clock(source.stamp, source.stamp);
    }

    // The voters count a newer clock of this source's.
    void be_heard() {
        ++source.stamp;
        queue().on_clock(source.stamp, source.stamp);
    }

    // `source` is then that command's id.
    std::optional<Draft> stamp(StampingRoom room = {}) {
        ++source.stamp;
        std::optional<Draft> draft = queue().stamp_next(now, source, room);
        sync();
        return draft;
    }

    // The next entry joins this console's log. It is given back with its verdict.
    Entry deliver(StoredEntry entry) {
        const LogIndex index = log.judged.index + 1;
        const std::optional<Verdict> given = entry.verdict;
        require(repeats->judge_next(open_entry(index, entry), entry), "the log has no gap");
        entry.verdict = given ? given : entry.verdict;
        log.judged.index = index;
        log.tip.index = std::max(log.tip.index, index);
        writes->put_entry(index, encode_stored(entry));
        if (entry.console == config.id) {
            console->on_own_entry(index, entry);
        }
        queue().on_log_changed();
        return open_entry(index, entry);
    }

    // Stamps the next command, and gives the entry that it would become.
    StoredEntry stamp_entry(StampingRoom room = {}) {
        Draft draft = stamp(room).value();
        return {
            .console = config.id, .stamp = source.stamp, .kind = draft.kind, .body = std::move(draft.body)};
    }

    [[nodiscard]] CommandQueue& queue() const { return console->queue(); }
    [[nodiscard]] CommandUpdate progress(Ticket ticket) const {
        return told_progress(*console->book().find(ticket));
    }

    CommandState state(Ticket ticket) {
        sync();
        return progress(ticket).state;
    }

    NodeConfig config;
    Trust trust{config};
    Instant now;
    std::uint64_t boots = 0;
    CommandId source;
    MemoryDisk disk;
    LogState log;
    LogIndex inherited = 0;
    bool withholds_entries = false;
    std::optional<Stamp> committed_start;
    std::optional<Stamp> last_break;
    GossipStore gossip_store;
    ReceiptBoard board{gossip_store};
    std::unique_ptr<WriteQueue> writes;
    std::unique_ptr<Repeats> repeats;
    std::unique_ptr<Console> console;
};

inline Submission lasting(std::string_view payload, std::vector<NodeId> targets = {}) {
    return {.payload = bytes_of(payload), .expiry = std::nullopt, .targets = std::move(targets)};
}

inline Submission urgent(std::string_view payload, std::vector<NodeId> targets = {}) {
    Submission submission = lasting(payload, std::move(targets));
    submission.urgent = true;
    return submission;
}

inline Submission of_topic(std::string_view topic, Submission submission) {
    submission.topic = topic;
    return submission;
}

}  // namespace emberline
