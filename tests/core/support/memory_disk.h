#pragma once

#include <string_view>

#include "core/disk/write_queue.h"

namespace emberline {

// A store that a test can copy, to roll it back, and reach into, to damage it.
struct MemoryDisk : LogReader {
    Records records;
    std::map<LogIndex, Bytes> entries;
    mutable std::uint64_t reads = 0;

    [[nodiscard]] std::optional<Bytes> read_entry(LogIndex index) const override {
        ++reads;
        const auto entry = entries.find(index);
        return entry == entries.end() ? std::nullopt : std::optional{entry->second};
    }

    void save(const WriteBatch& batch) {
        for (const auto& [key, value] : batch.records) {
            if (value) {
                records[key] = *value;
            } else {
                records.erase(key);
            }
        }
        for (const auto& [index, entry] : batch.entries) {
            entries[index] = entry;
        }
    }

    // False if there was nothing to write.
    bool sync(WriteQueue& writes) {
        const std::optional<WriteBatch> batch = writes.take_batch();
        if (batch) {
            save(*batch);
            writes.on_durable(batch->id);
        }
        return batch.has_value();
    }
};

inline Bytes bytes_of(std::string_view text) {
    return {text.begin(), text.end()};
}

}  // namespace emberline
