#include "core/console/retry_index.h"

#include <fmt/core.h>

#include "core/base/bits.h"
#include "core/disk/records.h"
#include "core/log/command_body.h"

namespace emberline {

namespace {

std::string key_of(LogIndex index) {
    return fmt::format("{}{}", retry_index_key_prefix, index);
}

}  // namespace

RetryIndex::RetryIndex(const Records& records, WriteQueue& writes) : writes_(writes) {
    for (const auto& [key, bytes] : records_under(records, retry_index_key_prefix)) {
        BitReader in{bytes};
        const LogIndex index = in.number_up_to(log_index_max);
        const std::uint64_t sequence = in.number_up_to(log_index_max);
        const std::optional<StoredEntry> entry = decode_stored(in.rest());
        if (const std::optional<RetryTag> tag = entry ? open_entry(index, *entry).retry_tag : std::nullopt) {
            entries_[index] = {index, entry.value(), *tag};
            added_at_ = std::max(added_at_, sequence);
        } else {
            writes_.erase(key);
        }
    }
}

void RetryIndex::add(Logged logged, std::uint64_t sequence) {
    const LogIndex index = logged.index;
    BitWriter out;
    out.number(index);
    out.number(sequence);
    out.raw(encode_stored(logged.entry));
    writes_.put(key_of(index), std::move(out).take());
    entries_[index] = std::move(logged);
    added_at_ = sequence;
    if (entries_.size() > history_commands_max) {
        drop_oldest();
    }
}

void RetryIndex::retire(std::uint64_t sequence) {
    while (!entries_.empty() && sequence > added_at_ + history_commands_max) {
        drop_oldest();
    }
}

void RetryIndex::drop_oldest() {
    writes_.erase(key_of(entries_.begin()->first));
    entries_.erase(entries_.begin());
}

const RetryIndex::Logged* RetryIndex::find(RetryTag tag, const Bytes& payload) const {
    for (const auto& [index, logged] : entries_) {
        if (logged.tag == tag && open_entry(index, logged.entry).payload == payload) {
            return &logged;
        }
    }
    return nullptr;
}

}  // namespace emberline
