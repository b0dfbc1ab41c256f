// Copying a log between stopped nodes. Whatever is wrong with the input throws InputError.
#pragma once

#include <memory>

#include "core/port/config.h"
#include "core/port/disk.h"
#include "core/replica/gossip_store.h"
#include "core/service/read/entry_search.h"
#include "core/service/roster/roster_log.h"

namespace emberline {

class Log;
struct LogRecords;
class WriteQueue;

// The delivered log in a data folder. If damage has taken the record of where that ends, it is the entries
// that chain from the mesh's start.
class SavedLog {
public:
    SavedLog(const NodeConfig& config, const Recovered& recovered, const LogReader& reader);
    ~SavedLog();
    SavedLog(const SavedLog&) = delete;
    SavedLog& operator=(const SavedLog&) = delete;

    [[nodiscard]] LogIndex first_index() const;
    [[nodiscard]] LogIndex delivered() const;
    [[nodiscard]] LogIndex newest() const;  // past delivered() with a gap, or an unverified copy
    [[nodiscard]] bool is_salvaged() const { return is_salvaged_; }  // so it may have gone further
    // Throws if the entry is damaged.
    [[nodiscard]] Entry entry(LogIndex index);
    void finish(EntrySearch& search);  // likewise
    [[nodiscard]] const RosterLog& roster() const;
    [[nodiscard]] FormerRoster former_roster(LogIndex through) const;  // for a successor that inherits it
    [[nodiscard]] std::map<LogIndex, Bytes> signed_records() const;

private:
    friend class LogImport;
    friend class SavedReader;
    SavedLog(const NodeConfig& config, const Recovered& recovered, const LogReader& reader,
             LogRecords records);

    bool is_salvaged_;
    NodeConfig config_;
    GossipStore unsent_;
    std::unique_ptr<WriteQueue> unsaved_;
    std::unique_ptr<Log> log_;
    std::unique_ptr<NodeRoster> roster_;
};

// Checks a copy of mesh `source`'s log, entry by entry from index 1, and hashes it as mesh `heir` would.
// To start a successor mesh, add a whole log and give every new bundle `inheritance()`.
class LogChain {
public:
    LogChain(MeshId source, MeshId heir);
    void add(const Entry& entry);
    [[nodiscard]] Inheritance inheritance() const { return heir_; }

private:
    LogHash source_hash_;
    Inheritance heir_;
};

// Turns a copy of a log into writes for a data folder. They touch nothing of ordering, so they make nobody a
// voter, and the node delivers none of the copy until it matches the hash that the mesh has.
// `source` is the node's own mesh, or the one that its mesh succeeds.
class LogImport {
public:
    LogImport(const NodeConfig& config, const Recovered& recovered, const LogReader& reader, MeshId source);

    // Takes the entries in order from index 1. Save and clear `batch` as often as memory requires.
    void add(const Entry& entry, WriteBatch& batch);
    // Until this batch is saved too, the node ignores the copy.
    void finish(WriteBatch& batch) const;

private:
    NodeConfig config_;
    MeshId source_;
    SavedLog own_;
    LogChain chain_;
};

// The writes that make a stopped node skip what it has missed when it next hears the mesh, once.
[[nodiscard]] WriteBatch late_start_order();

}  // namespace emberline
