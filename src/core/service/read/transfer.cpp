#include "core/service/read/transfer.h"

#include <fmt/core.h>

#include "core/base/require.h"
#include "core/entry/command_body.h"
#include "core/entry/compression.h"
#include "core/replica/log/recovery.h"
#include "core/service/command/judged_log.h"
#include "core/service/roster/node_roster.h"

namespace emberline {

namespace {

StoredEntry stored_form(const Entry& entry) {
    if (const std::optional<std::string> fault = command_body_fault(entry)) {
        throw InputError(fmt::format("entry {} is no command: {}", entry.index, *fault));
    }
    if (entry.stamp < 0 || entry.stamp >= Stamp{1} << packed_stamp_bits_max) {
        throw InputError(fmt::format("entry {} has the impossible stamp {}", entry.index, entry.stamp));
    }
    Draft draft = seal(entry);
    return {
        .console = entry.console, .stamp = entry.stamp, .kind = draft.kind, .body = std::move(draft.body)};
}

bool has_lost_log_state(const NodeConfig& config, const Recovered& recovered) {
    const std::optional<LogRecords> records = decode_log_records(config, recovered.records);
    return !records || recovered.damaged ||
           (recovered.records.contains(rejoining_key) && records->state.judged.index == 0);
}

// As its node would find them.
LogRecords log_records_in(const NodeConfig& config, Recovered recovered, const LogReader& reader) {
    WriteQueue never_saved;
    return recover_log(config, recovered, reader, never_saved);
}

LogPosition end_of_chain(MeshId mesh, const LogReader& reader) {
    LogPosition end{0, chain_seed(mesh)};
    while (const std::optional<Bytes> bytes = reader.read_entry(end.index + 1)) {
        const std::optional<StoredEntry> entry = decode_stored(*bytes);
        if (!entry || chain(end.hash, *entry) != entry->hash) {
            break;
        }
        end = {end.index + 1, entry->hash};
    }
    return end;
}

LogRecords readable_log_in(const NodeConfig& config, const Recovered& recovered, const LogReader& reader) {
    LogRecords records = log_records_in(config, recovered, reader);
    if (has_lost_log_state(config, recovered)) {
        const LogState saved = decode_log_records(config, recovered.records).value_or(records).state;
        records.copy = std::ranges::max(records.copy.value_or(saved.tip), saved.tip, {}, &LogPosition::index);
        const LogPosition end = end_of_chain(config.mesh, reader);
        records.state = {.base = records.blank.base, .judged = end, .tip = end};
    }
    return records;
}

}  // namespace

SavedLog::SavedLog(const NodeConfig& config, const Recovered& recovered, const LogReader& reader)
    : SavedLog(config, recovered, reader, readable_log_in(config, recovered, reader)) {
    // The damage may have taken changes of the roster too, and the keys by which rivals are found.
    for (LogIndex index = 1; is_salvaged_ && index <= delivered(); ++index) {
        if (const std::optional<StoredEntry> stored = log_->entry_store().peek(index)) {
            roster_->on_entry(index, *stored);
            log_->file(open_entry(index, *stored), *stored);
        }
    }
}

SavedLog::SavedLog(const NodeConfig& config, const Recovered& recovered, const LogReader& reader,
                   LogRecords records)
    : is_salvaged_(has_lost_log_state(config, recovered)),
      config_(config),
      unsaved_(std::make_unique<WriteQueue>()),
      log_(std::make_unique<Log>(std::move(records), reader, *unsaved_)),
      roster_(std::make_unique<NodeRoster>(config_, recovered, *log_, *unsaved_, unsent_)) {}

SavedLog::~SavedLog() = default;

LogIndex SavedLog::first_index() const {
    return log_->first_index();
}

LogIndex SavedLog::delivered() const {
    return log_->delivered();
}

LogIndex SavedLog::newest() const {
    return log_->filler().newest_known();
}

Entry SavedLog::entry(LogIndex index) {
    std::optional<Entry> entry = log_->entry(index);
    for (LogIndex read = 0; !entry && log_->is_judging(index) && read < index;
         read += entries_read_at_once_max) {
        entry = log_->entry(index);
    }
    if (!entry) {
        throw InputError(fmt::format("entry {} is missing or damaged here: use another node's log", index));
    }
    roster_->judge(*entry);
    return std::move(*entry);
}

void SavedLog::finish(EntrySearch& search) {
    auto progress = EntrySearch::Progress::unfinished;
    while (progress == EntrySearch::Progress::unfinished) {
        progress = search.advance(*log_, *roster_);
    }
    if (progress == EntrySearch::Progress::damaged) {
        throw InputError("an entry is missing or damaged here: use another node's log");
    }
    if (search.has_doubt_within(search.found().size())) {
        throw InputError(search.filter().fault(*roster_).value());
    }
}

const RosterLog& SavedLog::roster() const {
    return roster_->history();
}

std::map<LogIndex, Bytes> SavedLog::signed_records() const {
    return roster_->chain().signed_records();
}

FormerRoster SavedLog::former_roster(LogIndex through) const {
    return roster_->past(std::min(through, delivered()));
}

LogChain::LogChain(MeshId source, MeshId heir)
    : source_hash_(chain_seed(source)), heir_{.hash = chain_seed(heir)} {}

void LogChain::add(const Entry& entry) {
    if (entry.index != heir_.entries + 1) {
        throw InputError(fmt::format("entry {} stands where entry {} should: a copy runs from 1 with no gap",
                                     entry.index, heir_.entries + 1));
    }
    const StoredEntry stored = stored_form(entry);
    if (chain(source_hash_, stored) != entry.hash) {
        throw InputError(fmt::format(
            "entry {} does not match its hash: the copy was changed, or is another mesh's", entry.index));
    }
    source_hash_ = entry.hash;
    heir_ = {entry.index, chain(heir_.hash, stored)};
}

LogImport::LogImport(const NodeConfig& config, const Recovered& recovered, const LogReader& reader,
                     MeshId source)
    : config_(config),
      source_(source),
      own_(config, recovered, reader, log_records_in(config, recovered, reader)),
      chain_(source, config.mesh) {
    if (recovered.damaged || !decode_log_records(config, recovered.records)) {
        throw InputError("this data folder's records are damaged: start its node once, and let it catch up");
    }
    if (source != config.mesh && config.inheritance.entries == 0) {
        throw InputError("this copy is of another mesh's log");
    }
    if (own_.first_index() > 1 || own_.log_->is_halted()) {
        throw InputError("this node started late or has halted: empty its data folder, then import");
    }
}

void LogImport::add(const Entry& entry, WriteBatch& batch) {
    if (source_ != config_.mesh && entry.index > config_.inheritance.entries) {
        return;  // the old mesh went on without its successor
    }
    chain_.add(entry);
    // The hash covers only the compressed form.
    if (!entry.compressed.empty() && unpacked(entry.compressed, config_.dictionary) != entry.payload) {
        throw InputError(
            fmt::format("entry {} does not unpack to its payload: the copy was changed, or is another mesh's",
                        entry.index));
    }
    if (entry.index == 1) {
        batch.records[log_copy_key] = std::nullopt;  // an earlier copy is being overwritten
    }
    StoredEntry stored = stored_form(entry);
    stored.hash = chain_.inheritance().hash;
    EntryStore& entry_store = own_.log_->entry_store();
    if (entry_store.hash_at(entry.index).value_or(stored.hash) != stored.hash) {
        throw InputError(fmt::format("at entry {}, this copy differs from this mesh's log", entry.index));
    }
    if (!entry_store.holds(entry.index)) {
        batch.entries[entry.index] = encode_stored(stored);
    }
}

void LogImport::finish(WriteBatch& batch) const {
    const Inheritance copied = chain_.inheritance();
    if (source_ != config_.mesh && copied != config_.inheritance) {
        throw InputError(fmt::format("this copy is not the log of {} entries that this mesh started from",
                                     config_.inheritance.entries));
    }
    batch.records.insert(identity_record(config_));
    batch.records[log_late_start_key] = std::nullopt;  // the history is wanted after all
    batch.records[log_copy_key] = encode_position({copied.entries, copied.hash});
}

WriteBatch late_start_order() {
    return {.records = {{log_late_start_key, Bytes{}}}};
}

}  // namespace emberline
