#include "core/disk/write_queue.h"

#include <utility>

#include "core/base/require.h"

namespace emberline {

WriteId WriteQueue::put(std::string key, Bytes value) {
    open_.records.insert_or_assign(std::move(key), std::move(value));
    return open_.id;
}

WriteId WriteQueue::erase(std::string key) {
    open_.records.insert_or_assign(std::move(key), std::nullopt);
    return open_.id;
}

WriteId WriteQueue::put_entry(LogIndex index, Bytes entry) {
    open_.entries.insert_or_assign(index, std::move(entry));
    return open_.id;
}

const Bytes* WriteQueue::find_entry(LogIndex index) const {
    if (const auto entry = open_.entries.find(index); entry != open_.entries.end()) {
        return &entry->second;
    }
    if (under_way_ && under_way_->entries.contains(index)) {
        return &under_way_->entries.at(index);
    }
    return nullptr;
}

std::optional<WriteBatch> WriteQueue::take_batch() {
    if (!has_batch_ready()) {
        return std::nullopt;
    }
    under_way_ = std::exchange(open_, WriteBatch{.id = open_.id + 1});
    return under_way_;
}

void WriteQueue::on_durable(WriteId id) {
    require(under_way_ && under_way_->id == id, "only the batch under way becomes durable");
    durable_ = id;
    under_way_.reset();
    failing_ = false;
}

void WriteQueue::on_failed(WriteId id) {
    require(under_way_ && under_way_->id == id, "only the batch under way fails");
    open_.records.merge(under_way_->records);  // merge() keeps the newer of two values
    open_.entries.merge(under_way_->entries);
    under_way_.reset();
    failing_ = true;
}

}  // namespace emberline
