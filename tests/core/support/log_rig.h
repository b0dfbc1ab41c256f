#pragma once

#include <algorithm>
#include <memory>

#include "core/log/envelope.h"
#include "core/log/ledger.h"
#include "core/log/recovery.h"
#include "core/support/memory_disk.h"

namespace emberline {

// A ledger and its disk, with the test in the place of ordering and repair.
class LogRig {
public:
    explicit LogRig(NodeConfig node = {.id = NodeId{7}, .mesh = MeshId{1}}) : config(std::move(node)) {
        boot();
    }

    // Whatever was not synced is lost.
    void boot(bool damaged = false) {
        ledger.reset();
        writes = std::make_unique<WriteQueue>();
        Recovered recovered{disk.records, damaged};
        ledger = std::make_unique<Ledger>(recover_log(config, recovered, disk, *writes), disk, *writes);
    }

    void sync() {
        do {
            ledger->step();
        } while (disk.sync(*writes));
    }

    void append(const Entry& command) const {
        Draft draft = seal(command);
        const auto stamp = static_cast<Stamp>(10 * (ledger->tip().index + 1));
        ledger->append(NodeId{1}, {.stamp = stamp, .kind = draft.kind, .body = std::move(draft.body)});
    }

    void grow_to(LogIndex last, const std::string& word = "command") {
        while (ledger->tip().index < last) {
            append({.payload = bytes_of(word + std::to_string(ledger->tip().index + 1))});
            if (writes->unsaved_entries() == unsaved_entries_max / 2) {
                sync();
            }
        }
        sync();
    }

    void fetch(LogIndex index, const LogRig& from) const {
        ledger->hear_entry(index, from.ledger->packed_entry(index).value());
    }

    // The number of entries that crossed the air.
    std::uint64_t refill(const LogRig& from) {
        std::uint64_t fetched = 0;
        for (sync(); const std::optional<IndexRange> gap = ledger->first_gap(); sync()) {
            fetch(gap->first, from);
            ++fetched;
        }
        return fetched;
    }

    [[nodiscard]] std::vector<Entry> delivered() const {
        std::vector<Entry> entries;
        for (LogIndex index = ledger->first_index(); index <= ledger->delivered(); ++index) {
            entries.push_back(ledger->entry(index).value());
        }
        return entries;
    }

    NodeConfig config;
    MemoryDisk disk;
    std::unique_ptr<WriteQueue> writes;
    std::unique_ptr<Ledger> ledger;
};

inline Entry sent_to(std::vector<NodeId> targets, std::optional<LogIndex> if_quiet_since = {}) {
    return {.payload = bytes_of("close"), .targets = std::move(targets), .if_quiet_since = if_quiet_since};
}

}  // namespace emberline
