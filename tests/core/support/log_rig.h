#pragma once

#include <algorithm>
#include <memory>

#include "core/entry/command_body.h"
#include "core/replica/log/recovery.h"
#include "core/replica/view/view.h"
#include "core/service/command/judged_log.h"
#include "core/support/memory_disk.h"

namespace emberline {

// A log and its disk, with the test in the place of ordering and repair.
class LogRig {
public:
    explicit LogRig(NodeConfig node = {.id = NodeId{7}, .mesh = MeshId{1}}) : config(std::move(node)) {
        boot();
    }

    // Whatever was not synced is lost.
    void boot(bool damaged = false) {
        log.reset();
        writes = std::make_unique<WriteQueue>();
        Recovered recovered{disk.records, damaged};
        log = std::make_unique<Log>(recover_log(config, recovered, disk, *writes), disk, *writes);
    }

    void sync() {
        do {
            log->step();
        } while (disk.sync(*writes));
    }

    void append(const Entry& command) const {
        Draft draft = seal(command);
        // A fuzzed record can set any index, and ordering gives the log no stamp past its bound.
        const auto stamp = static_cast<Stamp>(10 * (log->tip().index + 1) % ordering::stamp_max);
        log->append(std::max(command.console, NodeId{1}),
                    {.stamp = stamp, .kind = draft.kind, .body = std::move(draft.body)});
    }

    void grow_to(LogIndex last, const std::string& word = "command") {
        while (log->tip().index < last) {
            append({.payload = bytes_of(word + std::to_string(log->tip().index + 1))});
            if (writes->unsaved_entries() == Caps{}.unsaved_entries / 2) {
                sync();
            }
        }
        sync();
    }

    void fetch(LogIndex index, const LogRig& from) const {
        log->hear_entry(index, from.log->packed_entry(index).value());
    }

    // The number of entries that crossed the air.
    std::uint64_t refill(const LogRig& from) {
        std::uint64_t fetched = 0;
        for (sync(); const std::optional<IndexRange> gap = log->first_gap(); sync()) {
            fetch(gap->first, from);
            ++fetched;
        }
        return fetched;
    }

    [[nodiscard]] std::vector<Entry> delivered() const {
        std::vector<Entry> entries;
        for (LogIndex index = log->first_index(); index <= log->delivered(); ++index) {
            entries.push_back(log->entry(index).value());
        }
        return entries;
    }

    NodeConfig config;
    MemoryDisk disk;
    std::unique_ptr<WriteQueue> writes;
    std::unique_ptr<Log> log;
};

inline Entry sent_to(std::vector<NodeId> targets, std::optional<LogIndex> if_quiet_since = {}) {
    return {.payload = bytes_of("close"), .targets = std::move(targets), .if_quiet_since = if_quiet_since};
}

}  // namespace emberline
