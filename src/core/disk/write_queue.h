#pragma once

#include "core/port/disk.h"

namespace emberline {

// Gathers the writes of a node's parts into batches. Whatever depends on a write keeps its id, and waits
// for is_durable().
class WriteQueue {
public:
    WriteId put(std::string key, Bytes value);
    WriteId erase(std::string key);
    WriteId put_entry(LogIndex index, Bytes entry);
    [[nodiscard]] bool is_durable(WriteId id) const { return id <= durable_; }
    // Once this is durable, so is everything queued so far.
    [[nodiscard]] WriteId newest() const {
        return open_.records.empty() && open_.entries.empty() ? open_.id - 1 : open_.id;
    }
    [[nodiscard]] std::optional<WriteId> under_way() const {
        return under_way_ ? std::optional{under_way_->id} : std::nullopt;
    }
    [[nodiscard]] bool is_hurried() const { return under_way_ && under_way_->is_hurried; }
    void hurry_next() { open_.is_hurried = true; }
    // An entry that is not yet durable, or null.
    [[nodiscard]] const Bytes* find_entry(LogIndex index) const;
    [[nodiscard]] std::size_t unsaved_entries() const {
        return open_.entries.size() + (under_way_ ? under_way_->entries.size() : 0);
    }

    [[nodiscard]] bool has_batch_ready() const {
        return !under_way_ && !(open_.records.empty() && open_.entries.empty());
    }
    // The open batch, unless it is empty or another is under way.
    [[nodiscard]] std::optional<WriteBatch> take_batch();
    void on_durable(WriteId id);
    // The failed writes join the open batch, so nothing later becomes durable without them.
    void on_failed(WriteId id);
    [[nodiscard]] bool is_failing() const { return failing_; }

private:
    WriteBatch open_{.id = 1};
    std::optional<WriteBatch> under_way_;
    WriteId durable_ = 0;
    bool failing_ = false;
};

}  // namespace emberline
